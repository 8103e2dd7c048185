#include "worker/paging/encoded_diff.h"

#include <cstring>

#include "worker/memory/worker_error.h"

namespace tidemark {
namespace {

// Smaller diffs are copied through the socket, so that they do not keep a segment in use.
constexpr size_t kMinArenaDiffSize = 2048;

}  // namespace

std::span<std::byte> reserve_diffs(ArenaWriter& writer, size_t diff_count) {
  const std::span<std::byte> output = writer.reserve_bytes(diff_count * kMaxBlockDiffSize);
  if (!output.empty()) return output;
  throw WorkerError(TDM_ERROR_OUT_OF_MEMORY,
                    "the staged diffs of this worker exceed 256 GiB: release a lock or wait at a "
                    "barrier more often");
}

EncodedDiff retain_diff(PageSet pages, std::span<const std::byte> bytes, ArenaWriter& writer) {
  if (bytes.size() < kMinArenaDiffSize)
    return {{pages.block, pages.pages, Bytes::copy_from(bytes)}};
  std::byte* target = writer.reserve_bytes(bytes.size()).data();
  if (target != bytes.data()) std::memmove(target, bytes.data(), bytes.size());
  return {{pages.block, pages.pages}, writer.retain_bytes(bytes.size())};
}

void restrict_diff(EncodedDiff& encoded, PageMask pages, StagingArena& arena) {
  if ((encoded.diff.pages &= pages) != 0) return;
  if (encoded.range.size != 0) arena.release_range(encoded.range);
  encoded = {{encoded.diff.block}};
}

}  // namespace tidemark
