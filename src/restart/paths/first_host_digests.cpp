#include "restart/paths/first_host_digests.h"

#include <utility>

#include "restart/system/raw_system_call.h"

namespace tidemark {
namespace {

constexpr timespec kPollInterval{0, 10'000'000};

bool may_omit_key(std::span<const FileDigest> digests, PathKey key) {
  return digests.size() == FileDigestTable::kMaxCount && key > digests.back().key;
}

}  // namespace

void FirstHostDigests::update_copy(bool is_on_first_host) {
  if (present_table_ == nullptr || !has_pending_hash_) return;
  const std::span<const FileDigest> present_digests = present_table_->get_digests();
  if (digests_ == nullptr) {
    taken_version_ = present_table_->version;
    digests_ = new std::vector<FileDigest>;
    digests_->reserve(present_digests.size());
    for (const FileDigest& digest : present_digests)
      digests_->push_back({digest.key, digest.status_hash, digest.identity_hash});
  } else if (!is_on_first_host) {
    return;
  }
  has_pending_hash_ = false;
  for (FileDigest& digest : *digests_) {
    if (digest.contents_hash != FileDigest::kPendingHash) continue;
    const FileDigest* const present = find_file_digest(present_digests, digest.key);
    // A later node on this host may have found another file.
    if (present != nullptr && present->identity_hash == digest.identity_hash)
      digest.contents_hash = present->load_contents_hash();
    has_pending_hash_ |= digest.contents_hash == FileDigest::kPendingHash;
  }
}

bool FirstHostDigests::take_new_version() {
  if (digests_ == nullptr || present_table_ == nullptr || !has_pending_hash_) return false;
  const uint64_t version = present_table_->version;
  return std::exchange(taken_version_, version) != version;
}

DigestComparison FirstHostDigests::compare_digests(PathKey key) const {
  using enum DigestComparison;
  if (digests_ == nullptr || present_table_ == nullptr) return equal;
  const std::span<const FileDigest> present_digests = present_table_->get_digests();
  if (may_omit_key(*digests_, key) || may_omit_key(present_digests, key)) return unlisted;
  const FileDigest* const first = find_file_digest(*digests_, key);
  const FileDigest* const present = find_file_digest(present_digests, key);
  if (first == nullptr || present == nullptr) return first == present ? equal : different;
  if (first->status_hash != present->status_hash) return different;
  if (first->identity_hash == present->identity_hash) return equal;
  if (first->contents_hash == FileDigest::kPendingHash) return unhashed;
  present_table_->request_hash(key);
  while (present->load_contents_hash() == FileDigest::kPendingHash)
    call_kernel(SYS_nanosleep, &kPollInterval, nullptr);
  return first->contents_hash == present->load_contents_hash() ? equal : different;
}

}  // namespace tidemark
