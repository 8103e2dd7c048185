#include "heap/shared_heap.h"

#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>
#include <utility>

namespace tidemark {
namespace {

// A ticket is a rank above a sequence number.
constexpr unsigned kSequenceBitCount = 44;
constexpr size_t kMinScanThresholdBytes = size_t{4} << 20;
constexpr uint64_t kNoTicket = 0;

// A bijection whose values are far from the lock IDs that programs choose.
LockId to_lock_id(uint64_t ticket) {
  return LockId{ticket * 0xd6e8feb86659fd93 ^ 0x8f3a6c1d5b27e949};
}

std::span<std::byte> find_arena(const std::vector<std::span<std::byte>>& regions, size_t arena_size,
                                Rank rank) {
  size_t offset = arena_size * to_index(rank);
  size_t index = 0;
  while (offset >= regions.at(index).size()) offset -= regions[index++].size();
  return regions[index].subspan(offset, arena_size);
}

}  // namespace

SharedHeap::SharedHeap(HeapHost& host, std::vector<std::span<std::byte>> regions, size_t arena_size,
                       Rank rank, std::optional<OverflowArea> overflow,
                       std::function<uint64_t(uint64_t)> log_value)
    : host_(host),
      regions_(std::move(regions)),
      rank_(rank),
      own_memory_(find_arena(regions_, arena_size, rank)),
      arena_(own_memory_.subspan(kBlockHeaderSize)),
      overflow_(std::move(overflow)),
      log_value_(std::move(log_value)) {
  if (overflow_) extend_arena();
}

void SharedHeap::extend_arena() {
  for (const std::span<std::byte> part : overflow_->take_new_parts()) arena_.add_memory(part);
}

void* SharedHeap::allocate_memory(size_t size_bytes) {
  size_bytes = std::max<size_t>(size_bytes, 1);
  // Written pages stay charged, so freed blocks are reused before the arena is exhausted.
  const size_t threshold = std::max(scan_threshold_bytes_, kMinScanThresholdBytes);
  const auto needs_scan = [&](size_t max_allocated_size) {
    return size_bytes > get_largest_free_size() || arena_.get_allocated_size() > max_allocated_size;
  };
  if (needs_scan(threshold)) {
    collect_blocks_before_barrier();
    if (needs_scan(threshold / 2) && !host_.is_in_barrier()) collect_released_blocks();
    scan_threshold_bytes_ = 2 * arena_.get_allocated_size();
  }
  if (size_bytes > get_largest_free_size() && overflow_) {
    overflow_->claim_part(size_bytes);
    extend_arena();
  }
  BlockHeader* header = arena_.allocate_block(size_bytes);
  return header == nullptr ? nullptr : header + 1;
}

std::pair<BlockHeader*, Rank> SharedHeap::find_header(uintptr_t address) {
  if (address % kBlockHeaderSize != 0) return {};
  size_t preceding_size = 0;
  for (const std::span<std::byte> region : regions_) {
    const uintptr_t offset = address - reinterpret_cast<uintptr_t>(region.data());
    if (offset < region.size()) {
      return {reinterpret_cast<BlockHeader*>(&region[offset]),
              static_cast<Rank>((preceding_size + offset) / own_memory_.size())};
    }
    preceding_size += region.size();
  }
  auto* const header = reinterpret_cast<BlockHeader*>(address);
  const std::optional<Rank> owner = overflow_ ? overflow_->find_owner(header) : std::nullopt;
  if (!owner) return {};
  return {header, *owner};
}

void SharedHeap::free_memory(void* address) {
  const auto [header, owner] = find_header(reinterpret_cast<uintptr_t>(address) - kBlockHeaderSize);
  if (header == nullptr || !is_allocated(*header) || header->barrier_number.load_value()) {
    throw std::invalid_argument(
        fmt::format("address {} was not returned by tdm_allocate_memory, or is already free",
                    fmt::ptr(address)));
  }
  if (owner == rank_) return arena_.free_block(header);
  forget_marks_before_barrier();
  marked_blocks_[owner].push_back(header);
  header->barrier_number.store_value(marked_barrier_number_);
}

void SharedHeap::prepare_release() {
  forget_marks_before_barrier();
  auto& ticket_count = *reinterpret_cast<uint64_t*>(own_memory_.data());
  // A replay may hold such a lock until its next commit, so two owners never share one.
  for (const auto& [owner, blocks] : std::exchange(marked_blocks_, {})) {
    const uint64_t ticket = uint64_t{to_index(rank_)} << kSequenceBitCount | ++ticket_count;
    // No other worker knows this ticket before the commit, so the acquire waits for nobody.
    host_.acquire_internal_lock(to_lock_id(ticket));
    for (BlockHeader* header : blocks) header->release_ticket.store_value(ticket);
  }
}

void SharedHeap::collect_blocks_before_barrier() {
  std::vector<BlockHeader*> blocks;
  for (BlockHeader* header : arena_.get_allocated_blocks()) {
    const auto number = header->barrier_number.load_value();
    // Numbers wrap. A committed mark is at most two barriers ahead of any worker.
    if (number && static_cast<uint32_t>(*number - host_.get_barrier_count() - 1) >= 2) {
      blocks.push_back(header);
    }
  }
  for (BlockHeader* header : blocks) arena_.free_block(header);
}

void SharedHeap::collect_released_blocks() {
  // These reads are not synchronized, so a restarted rank may see later tickets.
  std::map<uint64_t, uint64_t> visible_ticket_by_rank;
  for (BlockHeader* header : arena_.get_allocated_blocks()) {
    const auto ticket = header->release_ticket.load_value();
    if (!ticket) continue;
    uint64_t& last_ticket = visible_ticket_by_rank[*ticket >> kSequenceBitCount];
    last_ticket = std::max(last_ticket, *ticket);
  }
  // A mark can be visible before the last writes to its block are.
  std::map<uint64_t, uint64_t> acquired_ticket_by_rank;
  for (auto visible = visible_ticket_by_rank.begin();;) {
    const uint64_t ticket =
        log_value_(visible != visible_ticket_by_rank.end() ? (visible++)->second : kNoTicket);
    if (ticket == kNoTicket) break;
    host_.acquire_writes(to_lock_id(ticket));
    acquired_ticket_by_rank[ticket >> kSequenceBitCount] = ticket;
  }
  if (acquired_ticket_by_rank.empty()) return;
  // All marks up to an acquired ticket are visible now.
  std::vector<BlockHeader*> blocks;
  for (BlockHeader* header : arena_.get_allocated_blocks()) {
    const auto ticket = header->release_ticket.load_value();
    if (ticket && *ticket <= acquired_ticket_by_rank[*ticket >> kSequenceBitCount]) {
      blocks.push_back(header);
    }
  }
  for (BlockHeader* header : blocks) arena_.free_block(header);
}

uint32_t SharedHeap::get_next_barrier_number() const {
  return static_cast<uint32_t>(host_.get_barrier_count() + (host_.is_in_barrier() ? 2 : 1));
}

// An arrival has committed those marks, and their owners may have reused the blocks.
void SharedHeap::forget_marks_before_barrier() {
  if (marked_barrier_number_ != get_next_barrier_number()) marked_blocks_.clear();
  marked_barrier_number_ = get_next_barrier_number();
}

}  // namespace tidemark
