#include "worker/memory/before_images.h"

#include <cstring>

#ifdef __x86_64__
#include <immintrin.h>
#endif

namespace tidemark {
namespace {

#ifdef __x86_64__
constexpr size_t kCacheLineSize = 64;

// Few images are ever read, so these stores bypass the cache, which saves reading the target.
[[gnu::target("avx")]] void stream_page(std::byte* target, const std::byte* source) {
  for (size_t offset = 0; offset < kPageSize; offset += sizeof(__m256i)) {
    // The processor's own prefetcher stops at the end of a page.
    if (offset % kCacheLineSize == 0) __builtin_prefetch(source + kPageSize + offset, 0, 2);
    _mm256_stream_si256(reinterpret_cast<__m256i*>(target + offset),
                        _mm256_load_si256(reinterpret_cast<const __m256i*>(source + offset)));
  }
}
#endif

void copy_page(std::byte* target, const std::byte* source) {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx")) return stream_page(target, source);
#endif
  std::memcpy(target, source, kPageSize);
}

void finish_copies() {
#ifdef __x86_64__
  _mm_sfence();
#endif
}

}  // namespace

void BeforeImages::set_preservation(PageSet pages, bool is_preserved) {
  PreservationState& state = states_[pages.block];
  const PageMask preserved =
      is_preserved ? state.preserved | pages.pages : state.preserved & ~pages.pages;
  if (std::exchange(state.preserved, preserved) != preserved)
    area_.get_record(pages.block).preserved_pages = preserved;
}

void BeforeImages::save_pages(PageSet pages) {
  PreservationState& state = states_[pages.block];
  const PageMask new_pages = pages.pages & state.preserved & ~state.saved;
  if (new_pages == 0) return;
  BeforeImageRecord& record = area_.get_record(pages.block);
  for_each_page(new_pages, [&](unsigned index) {
    copy_page(area_.get_slot(slot_count_), space_.get_alias(to_page(pages.block, index)));
    record.slots[index].store(static_cast<uint32_t>(slot_count_++), std::memory_order_relaxed);
  });
  finish_copies();
  record.saved_pages = state.saved |= new_pages;
  needed_slot_count_ = std::max(needed_slot_count_, slot_count_);
  touched_slot_count_ = std::max(touched_slot_count_, slot_count_);
}

void BeforeImages::remove_images(BlockId block, PageMask pages) {
  PreservationState& state = states_[block];
  if ((state.saved & pages) == 0) return;
  BeforeImageRecord& record = area_.get_record(block);
  record.saved_pages = state.saved &= ~pages;
  ++record.removal_count;
}

void BeforeImages::forget_pages(PageSet pages) {
  set_preservation(pages, false);
  remove_images(pages.block, pages.pages);
}

void BeforeImages::reset_block(BlockId block, PageMask staged_pages) {
  set_preservation({block, staged_pages}, false);
  remove_images(block, kAllPages);
}

void BeforeImages::trim_memory() {
  const size_t kept_count = std::exchange(needed_slot_count_, slot_count_);
  if (touched_slot_count_ <= kept_count + kept_count / 4) return;
  area_.free_slots(kept_count, std::exchange(touched_slot_count_, kept_count));
}

}  // namespace tidemark
