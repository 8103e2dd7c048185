#include "common/path_use_table.h"

#include <functional>

namespace tidemark {
namespace {

// A slot has a key, a kind and a rank. A collision can only make a result unverified.
constexpr int kRankBitCount = 20;
constexpr int kKeyShift = kRankBitCount + 2;
constexpr uint64_t kFirstHashedKey = 4;
// The keys of paths are below it.
constexpr uint64_t kFirstOutputKey = (uint64_t{2} << (62 - kKeyShift)) + 2 * kFirstHashedKey;
constexpr uint64_t kFirstLockKey = uint64_t{3} << (62 - kKeyShift);
constexpr uint64_t kLockedFileCount = uint64_t{1} << (61 - kKeyShift);
constexpr size_t kMaxQueueProbeCount = 64;
constexpr uint32_t kMaxCountPerKind = 25'000;
static_assert(4 * kMaxCountPerKind + 10'000 < PathUseTable::kSlotCount);

uint64_t pack_entry(PathUseTable::Entry entry) {
  return to_index(entry.key) << kKeyShift | uint64_t{to_index(entry.kind)} << kRankBitCount |
         to_index(entry.rank);
}

size_t hash_slot_value(uint64_t value) { return value * 0x9e3779b97f4a7c15 >> 32; }

}  // namespace

PathKey compute_path_key(std::string_view path, PathAspect aspect) {
  const uint64_t hash = std::hash<std::string_view>()(path) >> (kKeyShift + 1);
  return PathKey{kFirstHashedKey + hash + to_index(aspect)};
}

PathKey compute_initial_state_key(std::string_view path) {
  const uint64_t hash = ~std::hash<std::string_view>()(path) >> (kKeyShift + 1);
  return PathKey{kFirstHashedKey + hash};
}

PathKey compute_output_key(uint64_t host_hash, std::string_view path) {
  const uint64_t hash = std::hash<std::string_view>()(path) ^ host_hash;
  return PathKey{kFirstOutputKey + hash % (kFirstLockKey - kFirstOutputKey)};
}

bool is_output_key(PathKey key) {
  return to_index(key) >= kFirstOutputKey && to_index(key) < kFirstLockKey;
}

PathKey compute_lock_key(uint64_t file_id, bool is_exclusive) {
  return PathKey{kFirstLockKey + file_id % kLockedFileCount * 2 + (is_exclusive ? 1 : 0)};
}

bool is_lock_key(PathKey key) { return key == kSubprocessLockKey || is_locked_file_key(key); }

bool is_locked_file_key(PathKey key) { return to_index(key) >= kFirstLockKey; }

bool is_bytecode_cache(std::string_view path) {
  return path.ends_with("/__pycache__") || path.find("/__pycache__/") != std::string_view::npos;
}

PathUseTable::Entry PathUseTable::unpack_entry(uint64_t value) {
  return {PathKey{value >> kKeyShift}, static_cast<PathUseKind>(value >> kRankBitCount & 3),
          Rank{static_cast<uint32_t>(value % (1 << kRankBitCount))}};
}

size_t PathUseTable::find_slot(uint64_t value) const {
  size_t index = hash_slot_value(value) % kSlotCount;
  for (uint64_t slot = 0; (slot = slots_[index]) != 0 && slot != value;)
    index = (index + 1) % kSlotCount;
  return index;
}

bool PathUseTable::insert_entry(Entry entry) {
  const uint64_t value = pack_entry(entry);
  while (true) {
    std::atomic<uint64_t>& slot = slots_[find_slot(value)];
    if (slot == value) return true;
    if (is_full(entry.kind) && to_index(entry.key) >= kFirstHashedKey) return false;
    if (uint64_t empty = 0; slot.compare_exchange_strong(empty, value)) break;
  }
  ++counts_[to_index(entry.kind)];
  if (entry.kind != PathUseKind::change) ++version_;
  return true;
}

bool PathUseTable::try_queue_entry(Entry entry) {
  const uint64_t value = pack_entry(entry);
  bool is_queued = false;
  for (size_t count = 0; count < kMaxQueueProbeCount && !is_queued; ++count) {
    std::atomic<uint64_t>& slot =
        queue_slots_[(hash_slot_value(value) + count) % queue_slots_.size()];
    uint64_t previous = 0;
    is_queued = slot.compare_exchange_strong(previous, value) || previous == value;
  }
  has_queued_entries_ = true;
  return is_queued;
}

bool PathUseTable::is_full(PathUseKind kind) const {
  return counts_[to_index(kind)] >= kMaxCountPerKind;
}

bool PathUseTable::has_entry(Entry entry) const {
  const uint64_t value = pack_entry(entry);
  return slots_[find_slot(value)] == value;
}

}  // namespace tidemark
