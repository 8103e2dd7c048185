// The state of the common directories on a node's host when that node started. The table is in the
// shared memory of the node and its workers. A rank keeps a copy of that of its first host, and
// compares the two on another host. Its functions are lock-free and async-signal-safe.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>
#include <span>

namespace tidemark {

enum class PathKey : uint64_t;

struct FileDigest {
  // The node has not read the file yet. It replaces this value atomically.
  static constexpr uint64_t kPendingHash = 0;

  PathKey key{};
  // Of the type and the size, of a link's target, or of a directory's names.
  uint64_t status_hash = 0;
  // Of the boot ID, the inode and its change time. Equal values mean one unchanged file.
  uint64_t identity_hash = 0;
  uint64_t contents_hash = kPendingHash;

  uint64_t load_contents_hash() const {
    return std::atomic_ref(const_cast<uint64_t&>(contents_hash));
  }
};

// `digests` are sorted by their keys. Returns null if `key` is absent.
inline const FileDigest* find_file_digest(std::span<const FileDigest> digests, PathKey key) {
  const auto digest = std::ranges::lower_bound(digests, key, {}, &FileDigest::key);
  return digest != digests.end() && digest->key == key ? &*digest : nullptr;
}

struct FileDigestTable {
  // A full table has the lowest keys.
  static constexpr size_t kMaxCount = 250'000;

  std::span<const FileDigest> get_digests() const { return std::span(digests).first(count); }
  // Makes the node read the file of `key` before those that no rank uses.
  void request_hash(PathKey key) {
    const FileDigest* const digest = find_file_digest(get_digests(), key);
    if (digest == nullptr || digest->load_contents_hash() != FileDigest::kPendingHash) return;
    if (!is_requested[digest - digests.data()].exchange(true)) has_new_request = true;
  }

  // In these two, only the hashes of the contents change once a worker has started.
  uint64_t count = 0;
  std::array<FileDigest, kMaxCount> digests{};
  std::array<std::atomic<bool>, kMaxCount> is_requested{};
  std::atomic<bool> has_new_request = false;
  // The node increments it when the ranks should take a checkpoint with the new hashes.
  std::atomic<uint64_t> version = 0;
};

}  // namespace tidemark
