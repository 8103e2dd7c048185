#include "restart/paths/first_host_digests.h"

#include <atomic>

#include "restart/system/raw_system_call.h"

namespace tidemark {
namespace {

constexpr timespec kPollInterval{0, 10'000'000};

uint64_t load_contents_hash(const FileDigest& digest) {
  return std::atomic_ref(const_cast<uint64_t&>(digest.contents_hash));
}

bool may_omit_key(std::span<const FileDigest> digests, PathKey key) {
  return digests.size() == FileDigestTable::kMaxCount && key > digests.back().key;
}

}  // namespace

void FirstHostDigests::update_copy(bool is_on_first_host) {
  if (present_table_ == nullptr || !has_pending_hash_) return;
  const std::span<const FileDigest> present_digests = present_table_->get_digests();
  if (digests_ == nullptr) {
    digests_ = new std::vector<FileDigest>;
    digests_->reserve(present_digests.size());
    for (const FileDigest& digest : present_digests)
      digests_->push_back({digest.key, digest.status_hash});
  } else if (!is_on_first_host) {
    return;
  }
  has_pending_hash_ = false;
  for (FileDigest& digest : *digests_) {
    if (digest.contents_hash != FileDigest::kPendingHash) continue;
    if (const FileDigest* const present = find_file_digest(present_digests, digest.key))
      digest.contents_hash = load_contents_hash(*present);
    has_pending_hash_ |= digest.contents_hash == FileDigest::kPendingHash;
  }
}

bool FirstHostDigests::has_difference(PathKey key) const {
  if (digests_ == nullptr || present_table_ == nullptr) return false;
  const std::span<const FileDigest> present_digests = present_table_->get_digests();
  if (may_omit_key(*digests_, key) || may_omit_key(present_digests, key)) return false;
  const FileDigest* const first = find_file_digest(*digests_, key);
  const FileDigest* const present = find_file_digest(present_digests, key);
  if (first == nullptr || present == nullptr) return first != present;
  if (first->status_hash != present->status_hash) return true;
  if (first->contents_hash == FileDigest::kPendingHash) return false;
  while (load_contents_hash(*present) == FileDigest::kPendingHash)
    call_kernel(SYS_nanosleep, &kPollInterval, nullptr);
  return first->contents_hash != load_contents_hash(*present);
}

}  // namespace tidemark
