#include <cstring>

#include "heap/shared_heap.h"
#include "support/property_check.h"

namespace tidemark::test {
namespace {

constexpr size_t kArenaSize = 8192;
constexpr size_t kMaxAllocationSize = kArenaSize - 2 * kBlockHeaderSize;

struct RecordingHost final : HeapHost {
  uint64_t get_barrier_count() const override { return barrier_count; }
  bool is_in_barrier() const override { return has_arrived; }
  void acquire_internal_lock(LockId lock_id) override { lock_ids.push_back(lock_id); }
  void acquire_writes(LockId lock_id) override { lock_ids.push_back(lock_id); }

  // The 32-bit numbers in the marks wrap during the tests.
  uint64_t barrier_count = UINT32_MAX;
  bool has_arrived = false;
  std::vector<LockId> lock_ids;
};

// All ranks share one copy of the memory, so every mark is visible at once.
class Heap : public testing::Test {
 protected:
  SharedHeap build_heap(uint32_t rank) {
    const std::span<std::byte> memory(memory_);
    return {hosts_.at(rank),
            {memory.subspan(kArenaSize), memory.first(kArenaSize)},
            kArenaSize,
            Rank{rank}};
  }

  alignas(4096) std::array<std::byte, 3 * kArenaSize> memory_{};
  std::array<RecordingHost, 3> hosts_;
  std::array<SharedHeap, 3> heaps_{build_heap(0), build_heap(1), build_heap(2)};
};

TEST_F(Heap, AllocationsStayDisjointAndCoalesceAcrossRestarts) {
  check_seeded_property([this](std::mt19937_64& random) {
    std::optional heap(build_heap(0));
    std::vector<std::pair<void*, std::string>> allocations;
    for (int step = 0; step < 200 || !allocations.empty(); ++step) {
      if (random() % 20 == 0) heap.emplace(build_heap(0));
      if (step < 200 && (allocations.empty() || random() % 3 != 0)) {
        const std::string contents(1 + random() % 500, static_cast<char>(random()));
        void* address = heap->allocate_memory(contents.size());
        if (address == nullptr) continue;
        std::memcpy(address, contents.data(), contents.size());
        allocations.emplace_back(address, contents);
        continue;
      }
      std::swap(allocations[random() % allocations.size()], allocations.back());
      const auto& [address, contents] = allocations.back();
      const bool is_intact = std::memcmp(address, contents.data(), contents.size()) == 0;
      RC_ASSERT(is_intact);
      heap->free_memory(address);
      allocations.pop_back();
    }
    RC_ASSERT(heap->get_largest_free_size() == kMaxAllocationSize);
  });
}

TEST_F(Heap, OwnerReusesBlockOnlyAfterTheBarrierThatCommitsItsFree) {
  void* address = heaps_[0].allocate_memory(kMaxAllocationSize);
  hosts_[1].has_arrived = true;
  heaps_[1].free_memory(address);
  for (int barrier = 0; barrier < 2; ++barrier, ++hosts_[0].barrier_count) {
    EXPECT_EQ(heaps_[0].allocate_memory(1), nullptr);
  }
  EXPECT_EQ(heaps_[0].allocate_memory(kMaxAllocationSize), address);
  EXPECT_TRUE(hosts_[0].lock_ids.empty());

  hosts_[1].has_arrived = false;
  hosts_[1].barrier_count = hosts_[0].barrier_count;
  heaps_[1].prepare_release();
  EXPECT_TRUE(hosts_[1].lock_ids.empty());
  EXPECT_EQ(heaps_[0].allocate_memory(1), nullptr);
}

TEST_F(Heap, EachOwnerAcquiresItsOwnLockOfTheReleaseBeforeReuse) {
  const std::array addresses{heaps_[0].allocate_memory(kMaxAllocationSize),
                             heaps_[1].allocate_memory(kMaxAllocationSize)};
  for (void* address : addresses) heaps_[2].free_memory(address);
  heaps_[2].prepare_release();
  ASSERT_EQ(hosts_[2].lock_ids.size(), 2);
  EXPECT_NE(hosts_[2].lock_ids[0], hosts_[2].lock_ids[1]);
  for (const size_t owner : {0, 1}) {
    hosts_[owner].has_arrived = true;
    EXPECT_EQ(heaps_[owner].allocate_memory(1), nullptr);
    hosts_[owner].has_arrived = false;
    EXPECT_EQ(heaps_[owner].allocate_memory(kMaxAllocationSize), addresses[owner]);
    EXPECT_EQ(hosts_[owner].lock_ids, std::vector{hosts_[2].lock_ids[owner]});
  }
}

TEST_F(Heap, RejectsForeignInteriorAndFreedAddresses) {
  auto* address = static_cast<std::byte*>(heaps_[0].allocate_memory(100));
  EXPECT_THROW(heaps_[0].free_memory(&hosts_), std::invalid_argument);
  EXPECT_THROW(heaps_[0].free_memory(memory_.data()), std::invalid_argument);
  EXPECT_THROW(heaps_[0].free_memory(address + 1), std::invalid_argument);
  EXPECT_THROW(heaps_[0].free_memory(address + kBlockHeaderSize), std::invalid_argument);
  for (const size_t rank : {0, 1}) {
    heaps_[rank].free_memory(address);
    for (SharedHeap& heap : heaps_) EXPECT_THROW(heap.free_memory(address), std::invalid_argument);
    EXPECT_EQ(heaps_[0].allocate_memory(100) == address, rank == 0);
  }
  EXPECT_EQ(heaps_[0].allocate_memory(SIZE_MAX), nullptr);
}

TEST(WriteOnceField, PartialReadYieldsTheValueOrNothing) {
  for (const uint32_t value : {0U, 1U, 0xff00ff00U, 0x12345678U, UINT32_MAX}) {
    WriteOnceField<uint32_t> field;
    field.store_value(value);
    EXPECT_EQ(field.load_value(), value);
    for (unsigned stale_mask = 0; stale_mask < 1U << sizeof field; ++stale_mask) {
      field.store_value(value);
      for (size_t index = 0; index < sizeof field; ++index) {
        if ((stale_mask >> index & 1) != 0) reinterpret_cast<char*>(&field)[index] = 0;
      }
      EXPECT_EQ(field.load_value().value_or(value), value);
    }
  }
}

}  // namespace
}  // namespace tidemark::test
