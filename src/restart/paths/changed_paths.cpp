#include "restart/paths/changed_paths.h"

#include <functional>

namespace tidemark {
namespace {

constexpr uint64_t kMissingBit = 1;
constexpr uint64_t kUsedBit = 2;
constexpr uint64_t kEntriesBit = 4;
constexpr uint64_t kDescendantsBit = 8;
constexpr uint64_t kIrregularBit = 16;
constexpr int kFlagBitCount = 5;
constexpr size_t kMaxProbeCount = 128;

uint64_t compute_key(std::string_view path) {
  return std::hash<std::string_view>()(path) << kFlagBitCount | kUsedBit;
}

}  // namespace

void ChangedPaths::record_change(std::string_view path, bool is_local) {
  insert_key(compute_key(path), !is_local);
  record_ancestors(path, is_local);
}

void ChangedPaths::record_directory_creation(std::string_view path, bool is_local) {
  record_irregular_file(path, is_local);
  record_ancestors(path, is_local);
}

void ChangedPaths::record_irregular_file(std::string_view path, bool is_local) {
  insert_key(compute_key(path) | kIrregularBit, !is_local);
}

void ChangedPaths::record_ancestors(std::string_view path, bool is_local) {
  insert_key(compute_key(path.substr(0, path.rfind('/'))) | kEntriesBit, !is_local);
  for (size_t size = path.find('/', 1); size < path.size(); size = path.find('/', size + 1)) {
    insert_key(compute_key(path.substr(0, size)) | kDescendantsBit, !is_local);
  }
}

void ChangedPaths::record_replacement(std::string_view path) {
  const size_t index = find_slot(compute_key(path));
  if (index != kSlotCount) slots_[index] &= ~kMissingBit;
}

void ChangedPaths::mark_changes_missing() {
  for (std::atomic<uint64_t>& slot : slots_) {
    if (slot != 0) slot |= kMissingBit;
  }
  is_overflow_missing_ = has_overflowed_.load();
}

bool ChangedPaths::has_irregular_file(std::string_view path) const {
  const size_t index = find_slot(compute_key(path) | kIrregularBit);
  return index == kSlotCount || slots_[index] != 0;
}

bool ChangedPaths::is_change_missing(std::string_view path) const {
  return is_key_missing(compute_key(path));
}

bool ChangedPaths::is_entry_change_missing(std::string_view directory) const {
  return is_key_missing(compute_key(directory) | kEntriesBit);
}

bool ChangedPaths::is_descendant_change_missing(std::string_view directory) const {
  return is_key_missing(compute_key(directory) | kDescendantsBit);
}

bool ChangedPaths::is_irregular_file_missing(std::string_view path) const {
  return is_key_missing(compute_key(path) | kIrregularBit);
}

size_t ChangedPaths::find_slot(uint64_t key) const {
  for (size_t count = 0; count < kMaxProbeCount; ++count) {
    const size_t index = ((key >> kFlagBitCount) + count) % kSlotCount;
    const uint64_t value = slots_[index] & ~kMissingBit;
    if (value == 0 || value == key) return index;
  }
  return kSlotCount;
}

void ChangedPaths::insert_key(uint64_t key, bool is_missing) {
  for (size_t index = 0; (index = find_slot(key)) != kSlotCount;) {
    uint64_t value = 0;
    if (slots_[index].compare_exchange_strong(value, key) || (value & ~kMissingBit) == key) {
      if (is_missing) slots_[index] |= kMissingBit;
      return;
    }
  }
  has_overflowed_ = true;
  if (is_missing) is_overflow_missing_ = true;
}

bool ChangedPaths::is_key_missing(uint64_t key) const {
  const size_t index = find_slot(key);
  return index == kSlotCount ? is_overflow_missing_.load() : (slots_[index] & kMissingBit) != 0;
}

}  // namespace tidemark
