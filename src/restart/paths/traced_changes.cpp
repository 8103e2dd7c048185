#include "restart/paths/traced_changes.h"

#include <algorithm>
#include <cstring>

#include "common/file_systems.h"
#include "restart/paths/path_classifier.h"

namespace tidemark {
namespace {

// It is zero for an absent path. Other attributes do not make a file an output.
struct FileVersion {
  uint64_t inode = 0;
  int64_t size = 0;
  int64_t modification_time_ns = 0;

  bool operator==(const FileVersion&) const = default;
};

// The path follows it, with a final NUL.
struct EntryHeader {
  FileVersion version;
  mode_t mode = 0;
  PathAccess access = PathAccess::change;
};

FileVersion get_file_version(const struct stat& status) {
  // Each file in a directory has its own entry.
  if (S_ISDIR(status.st_mode)) return {status.st_ino};
  return {status.st_ino, status.st_size,
          status.st_mtim.tv_sec * 1'000'000'000 + status.st_mtim.tv_nsec};
}

// Returns the present state of the path that follows the header at `data`.
PathEntry read_entry(const char* data, EntryHeader& header) {
  std::memcpy(&header, data, sizeof header);
  PathEntry entry{.path = data + sizeof header, .is_target = true};
  call_kernel(SYS_lstat, entry.path.data(), &entry.status);
  entry.existing_size = entry.path.rfind('/');
  return entry;
}

bool has_changed(const PathEntry& entry, const EntryHeader& header) {
  // Programs create their lock files with O_RDWR or O_RDONLY, and leave them empty.
  const bool is_lock_file = header.access == PathAccess::update && header.version.size == 0 &&
                            S_ISREG(entry.status.st_mode) && entry.status.st_size == 0;
  return get_file_version(entry.status) != header.version && !is_lock_file;
}

}  // namespace

void TracedChanges::begin_call(int thread_id) {
  if (call_count_ > calling_threads_.size()) return;
  const auto threads = std::span(calling_threads_).first(call_count_);
  if (std::ranges::find(threads, thread_id) != threads.end()) return;
  if (threads.size() < calling_threads_.size()) calling_threads_[threads.size()] = thread_id;
  ++call_count_;
}

void TracedChanges::end_call(int thread_id) {
  if (call_count_ > calling_threads_.size()) return;
  const auto threads = std::span(calling_threads_).first(call_count_);
  if (const auto thread = std::ranges::find(threads, thread_id); thread != threads.end()) {
    *thread = threads.back();
    --call_count_;
  }
}

void TracedChanges::add_entry(const PathEntry& entry, PathAccess access) {
  if (is_transient_path(entry.path) || is_bytecode_cache(entry.path) ||
      is_shared_file_system(read_file_system_type(entry))) {
    return;
  }
  while (is_locked_.exchange(true)) call_kernel(SYS_sched_yield);
  if (is_empty()) recent_hashes_ = {};
  const EntryHeader header{get_file_version(entry.status), entry.status.st_mode, access};
  // A file that is created and then removed must have the entry of its removal too.
  const size_t hash = std::hash<std::string_view>()(entry.path) + header.version.inode +
                      static_cast<size_t>(access);
  const size_t size = sizeof header + entry.path.size() + 1;
  if (std::exchange(recent_hashes_[hash % recent_hashes_.size()], hash) != hash) {
    if (storage_.size + size > storage_.entries.size()) {
      storage_.has_overflowed = 1;
    } else {
      std::memcpy(&storage_.entries[storage_.size], &header, sizeof header);
      std::memcpy(&storage_.entries[storage_.size + sizeof header], entry.path.data(),
                  entry.path.size() + 1);
      storage_.size += size;
    }
  }
  is_locked_ = false;
}

bool TracedChanges::visit_changes(const Visitor& visit, const Visitor& visit_mode) const {
  for (size_t offset = 0, size = storage_.size; offset < size;) {
    EntryHeader header;
    const PathEntry entry = read_entry(&storage_.entries[offset], header);
    offset += sizeof header + entry.path.size() + 1;
    if (has_changed(entry, header)) {
      visit(entry, header.access);
    } else if (visit_mode && S_ISREG(entry.status.st_mode) && entry.status.st_mode != header.mode) {
      visit_mode(entry, header.access);
    }
  }
  return storage_.has_overflowed == 0;
}

bool TracedChanges::take_changes(bool (*may_be_writing)(), const Visitor& visit,
                                 const Visitor& visit_mode) {
  if (is_empty() || is_locked_.exchange(true)) return true;
  bool is_complete = true;
  if (!may_be_writing()) {
    is_complete = visit_changes(visit, visit_mode);
    clear_entries();
  }
  is_locked_ = false;
  return is_complete;
}

bool TracedChanges::take_finished_changes(const Visitor& visit) {
  if (is_empty() || is_locked_.exchange(true)) return visit_changes(visit);
  if (call_count_ != 0) {
    is_locked_ = false;
    return visit_changes(visit);
  }
  size_t kept_size = 0;
  for (size_t offset = 0; offset < storage_.size;) {
    EntryHeader header;
    const PathEntry entry = read_entry(&storage_.entries[offset], header);
    const size_t size = sizeof header + entry.path.size() + 1;
    if (has_changed(entry, header)) {
      visit(entry, header.access);
    } else if (entry.status.st_mode != 0) {
      std::memmove(&storage_.entries[kept_size], &storage_.entries[offset], size);
      kept_size += size;
    }
    offset += size;
  }
  // A path without an entry needs a new one at its next change.
  if (storage_.size.exchange(kept_size) != kept_size) recent_hashes_ = {};
  const bool is_complete = storage_.has_overflowed.exchange(0) == 0;
  is_locked_ = false;
  return is_complete;
}

std::span<std::byte> TracedChanges::get_bytes() {
  return {reinterpret_cast<std::byte*>(&storage_), offsetof(Storage, entries) + storage_.size};
}

}  // namespace tidemark
