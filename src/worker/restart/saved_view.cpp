#include "worker/restart/saved_view.h"

#include <fmt/format.h>
#include <sys/uio.h>

#include <climits>

#include "restart/system/disk_calls.h"

namespace tidemark {
namespace {

// Each call has a timeout, which a slow disk must meet too.
constexpr size_t kMaxWriteSizeBytes = size_t{8} << 20;

size_t count_next_pieces(std::span<const iovec> pieces) {
  size_t count = 0;
  for (size_t size = 0;
       count < std::min<size_t>(pieces.size(), IOV_MAX) && size < kMaxWriteSizeBytes; ++count) {
    size += pieces[count].iov_len;
  }
  return count;
}

// Returns 0 or an error number.
int write_pieces(int descriptor, std::span<iovec> pieces) {
  while (!pieces.empty()) {
    const ssize_t result =
        call_disk(SYS_writev, descriptor, pieces.data(), count_next_pieces(pieces));
    if (result < 0 && result != -EINTR) return static_cast<int>(-result);
    for (size_t size = std::max<ssize_t>(result, 0); size != 0;) {
      iovec& piece = pieces.front();
      const size_t written_size = std::min(size, piece.iov_len);
      piece = {static_cast<std::byte*>(piece.iov_base) + written_size,
               piece.iov_len - written_size};
      size -= written_size;
      if (piece.iov_len == 0) pieces = pieces.subspan(1);
    }
  }
  return 0;
}

}  // namespace

SavedView::SavedView(const PageTable& table, const RegionMap& regions) {
  for (const auto& [end_page, region] : regions) {
    region.pages.for_each_block([&](BlockId block, PageMask) {
      const BlockState& state = table[block];
      const PageMask pages = state.resident & ~state.unlogged;
      if (pages == 0) return;
      blocks_.push_back({block, pages & ~state.zero, pages & state.valid, state.exclusive});
      page_count_ += count_pages(blocks_.back().stored_pages);
    });
  }
}

int SavedView::write_pages(int descriptor, const AddressSpace& space) const {
  std::vector<iovec> pieces;
  for (const Block& saved : blocks_) {
    for_each_page_range(saved.block, saved.stored_pages, [&](PageRange run) {
      pieces.push_back({space.get_alias(run.begin), run.size() * kPageSize});
    });
  }
  return write_pieces(descriptor, pieces);
}

void SavedView::locate_pages(std::span<const std::byte> file, DeferredPages& deferred_pages) const {
  if (file.size() < get_size_bytes()) {
    throw std::runtime_error(fmt::format("the checkpoint has {} bytes, but its pages alone have {}",
                                         file.size(), get_size_bytes()));
  }
  const std::byte* source = file.last(get_size_bytes()).data();
  for (const Block& saved : blocks_) {
    for_each_page_range(saved.block, saved.stored_pages, [&](PageRange run) {
      deferred_pages.add_pages(run, source);
      source += run.size() * kPageSize;
    });
  }
}

}  // namespace tidemark
