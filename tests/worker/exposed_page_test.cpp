// No thread may read a page at any instant at which its contents are not current.
#include <gtest/gtest.h>

#include <cstring>
#include <future>
#include <random>
#include <thread>

#include "support/kernel_features.h"
#include "worker/fake_node.h"
#include "worker/memory/page_protection.h"

namespace tidemark::test {
namespace {

// Threads that repeat one function each, until the object's end.
class BackgroundLoops {
 public:
  void add_thread(std::function<void()> iteration) {
    threads_.emplace_back([iteration = std::move(iteration)](const std::stop_token& token) {
      while (!token.stop_requested()) iteration();
    });
  }

 private:
  std::vector<std::jthread> threads_;
};

// Reads through a system call, which fails on an inaccessible page instead of raising a signal.
class WordReader {
 public:
  std::optional<uint64_t> read_word(const std::byte* address) const {
    uint64_t word = 0;
    if (::pwrite(file_.get(), address, sizeof word, 0) != sizeof word) return std::nullopt;
    check_system_call(::pread(file_.get(), &word, sizeof word, 0), "pread");
    return word;
  }

 private:
  FileDescriptor file_ = create_memory_file("word", sizeof(uint64_t));
};

// One extent with rows of 16 pages. The first page of each row stays readable, and the others are
// installed, invalidated, guarded and freed. A page's current contents start with its number + 1.
class ExposedPages : public ::testing::TestWithParam<KernelFeatures> {
 protected:
  static constexpr PageMask kKeptPages = 0x0001000100010001;
  static constexpr PageRange kExtent{0, kPagesPerExtent};

  // The test takes the place of ResidentPages.
  BlockState& get_state(BlockId block) { return const_cast<BlockState&>(table_[block]); }

  void store_word(size_t page, uint64_t word) {
    reinterpret_cast<std::atomic<uint64_t>*>(space_.get_alias(page))->store(word);
  }

  void install_pages(PageMask pages) {
    kExtent.for_each_block([&](BlockId block, PageMask) {
      for_each_page(pages, [&](unsigned index) {
        store_word(to_page(block, index), to_page(block, index) + 1);
      });
      get_state(block).resident = get_state(block).valid |= pages;
      protection_.allow_reads(block, get_state(block).valid);
    });
    protection_.apply_changes();
    protection_.populate_pages(kExtent);
  }

  void drop_pages(PageMask pages) {
    std::vector<PageSet> page_sets;
    kExtent.for_each_block([&](BlockId block, PageMask) {
      page_sets.push_back({block, pages});
      get_state(block).valid &= ~pages;
      protection_.forbid_access(block, pages);
      // As an installation does whose source the node discards.
      for_each_page(pages & ~protection_.get_exposed_pages(block),
                    [&](unsigned index) { store_word(to_page(block, index), UINT64_MAX); });
      protection_.allow_reads(block, get_state(block).valid);
    });
    // The pages are still resident, as invalid and probed ones are.
    kExtent.for_each_block([&](BlockId block, PageMask) { get_state(block).probed = pages; });
    protection_.guard_holes(kExtent);
    protection_.free_pages(page_sets);
    kExtent.for_each_block([&](BlockId block, PageMask) { get_state(block).probed = 0; });
  }

  void check_page(const WordReader& reader, size_t page) {
    const std::optional<uint64_t> word = reader.read_word(space_.get_address(page));
    if (word && *word != page + 1) ++wrong_read_count_;
  }

  // Each fault maps the adjacent pages too, as those of a stager and of the node do.
  void add_faulting_thread(BackgroundLoops& loops) {
    const auto mapping =
        std::make_shared<Mapping>(kHugePageSize, PROT_READ, MAP_SHARED, space_.get_descriptor(), 0);
    loops.add_thread([mapping] {
      ::madvise(mapping->data(), kHugePageSize, MADV_DONTNEED);
      for (size_t page = 0; page < kExtent.end; page += 16)
        std::ignore =
            std::byte{*static_cast<volatile std::byte*>(mapping->data() + page * kPageSize)};
    });
  }

  void run_rounds() {
    install_pages(kKeptPages);
    BackgroundLoops loops;
    for (unsigned seed = 0; seed < 4; ++seed) {
      loops.add_thread(
          [this, reader = std::make_shared<WordReader>(), random = std::mt19937(seed)]() mutable {
            check_page(*reader, random() % kExtent.end);
          });
    }
    for (int count = 0; count < 3; ++count) add_faulting_thread(loops);
    const WordReader reader;
    for (int round = 0; round < 25; ++round) {
      install_pages(~kKeptPages);
      for (size_t page = 0; page < kExtent.end; ++page)
        ASSERT_EQ(reader.read_word(space_.get_address(page)), page + 1);
      drop_pages(~kKeptPages);
      for (size_t page = 0; page < kExtent.end; ++page)
        ASSERT_EQ(reader.read_word(space_.get_address(page)).has_value(), page % 16 == 0) << page;
    }
  }

  PageTable table_;
  const AddressSpace space_{kBaseAddress};
  PageProtection protection_{table_, space_, PageProtection::get_default_budget()};
  std::atomic<size_t> wrong_read_count_ = 0;
};

INSTANTIATE_TEST_SUITE_P(Kernels, ExposedPages, ::testing::ValuesIn(kKernelVariants),
                         [](const auto& info) { return info.param.name; });

TEST_P(ExposedPages, ThreadsReadOnlyCurrentContentsWhilePagesAreFreed) {
  std::async(std::launch::async, [this] {
    restrict_thread(GetParam());
    run_rounds();
  }).get();
  EXPECT_EQ(wrong_read_count_, 0);
}

// After a replay, the view is replaced while the program's threads use its addresses.
TEST(AddressSpace, NewViewIsNeverReadable) {
  std::atomic<size_t> read_count = 0;
  {
    BackgroundLoops loops;
    for (size_t chunk = 0; chunk < 4; ++chunk) {
      loops.add_thread([&read_count, chunk, reader = std::make_shared<WordReader>()] {
        const auto* const address = reinterpret_cast<std::byte*>(kBaseAddress + chunk * kChunkSize);
        if (reader->read_word(address)) ++read_count;
      });
    }
    for (int round = 0; round < 500; ++round)
      AddressSpace(kBaseAddress).reserve_pages(4 * kChunkSize / kPageSize);
  }
  EXPECT_EQ(read_count, 0);
}

}  // namespace
}  // namespace tidemark::test
