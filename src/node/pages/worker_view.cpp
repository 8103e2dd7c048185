#include "node/pages/worker_view.h"

#include <cstring>

#include "common/check.h"

namespace tidemark {

WorkerView::WorkerView(FileDescriptor file)
    : file_(std::move(file)),
      mapping_({.chunk_count = kAddressSpaceSize / kChunkSize,
                .protection = PROT_READ,
                .descriptor = file_.get()}) {
  if (BeforeImageArea::is_in_file(file_.get())) area_.emplace(file_.get(), PROT_READ);
}

void WorkerView::copy_preserved_pages(PageSet pages, OutdatedImages outdated_images,
                                      std::byte* target, unsigned target_index) const {
  const BeforeImageRecord& record = *find_record(pages.block);
  const std::byte* block = get_block(pages.block);
  // The record changes a bounded number of times until the worker needs this node's next reply.
  for (;;) {
    const uint64_t removal_count = record.removal_count;
    const PageMask saved_pages = record.saved_pages;
    const PageMask preserved_pages = record.preserved_pages;
    const bool is_outdated = removal_count == outdated_images.removal_count;
    const PageMask image_pages = saved_pages & ~(is_outdated ? outdated_images.pages : 0);
    for_each_page(pages.pages, [&](unsigned index) {
      const bool has_image = (image_pages & get_page_bit(index)) != 0;
      std::memcpy(target + (index - target_index) * kPageSize,
                  has_image ? area_->get_slot(record.slots[index]) : block + index * kPageSize,
                  kPageSize);
    });
    std::atomic_thread_fence(std::memory_order_acquire);
    if (record.saved_pages != saved_pages || record.removal_count != removal_count) continue;
    TIDEMARK_CHECK((pages.pages & ~(preserved_pages | image_pages)) == 0);
    return;
  }
}

}  // namespace tidemark
