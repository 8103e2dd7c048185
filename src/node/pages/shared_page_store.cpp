#include "node/pages/shared_page_store.h"

#include <cstring>

#include "common/check.h"
#include "common/memory_advice.h"
#include "common/progress.h"
#include "node/memory/process_heap.h"
#include "protocol/types/page_image.h"

namespace tidemark {
namespace {

// The calling thread applies diffs up to this size itself. Larger ones, even of a few pages, come
// in thousands with tiles, and would delay its messages.
constexpr size_t kMaxInlineDiffSize = 256;
// It also applies the first diffs of an event up to this total, which takes less time than waking
// a thread.
constexpr size_t kMaxInlineTotalSize = size_t{32} << 10;
// Up to this many new pages are allocated by their faults.
constexpr unsigned kMaxFaultedPageCount = 4;
constexpr unsigned kMaxInlineCopyPageCount = 4;
// More small changes in one event belong to a bulk commit.
constexpr unsigned kMaxInlineChangeCount = 64;
// A record takes as long to apply as this many of its bytes, however small it is.
constexpr size_t kRecordCostBytes = 256;

constexpr uint32_t kBlocksPerHugePage = kHugePageSize / kBlockSize;

// The heap is trimmed whenever the replicas have grown by this fraction, and by this many pages.
constexpr size_t kTrimGrowthDivisor = 32;
constexpr size_t kMinTrimPageCount = 1024;

std::atomic<PageMask>& get_block_mask(const Mapping& masks, BlockId block) {
  return reinterpret_cast<std::atomic<PageMask>*>(masks.data())[to_index(block)];
}

}  // namespace

SharedPageStore::SharedPageStore(unsigned thread_count)
    : file_(create_memory_file("tidemark-node", NodeMemory::kInitialFileSize)),
      memory_(file_.get(), PROT_READ | PROT_WRITE),
      populated_pages_(kBlockCount * sizeof(PageMask), PROT_READ | PROT_WRITE,
                       MAP_PRIVATE | MAP_ANONYMOUS),
      changes_(memory_, thread_count, [this](const PageChange& change) { write_change(change); }) {}

void SharedPageStore::apply_diff(const BlockDiff& diff) {
  // The worker may release its before-images while the diff is in the background.
  if (start_deferred_copy(diff.block)) changes_.finish_block(diff.block);
  const size_t size_bytes = diff.bytes.size() + count_pages(diff.pages) * kRecordCostBytes;
  diff_size_bytes_ += size_bytes;
  queue_change(diff.block, diff, size_bytes,
               diff.bytes.size() <= kMaxInlineDiffSize || diff_size_bytes_ <= kMaxInlineTotalSize);
}

void SharedPageStore::prefetch_bytes(Area area, const BlockDiff& diff) {
  prefetch_changed_bytes(diff, memory_.get_block(area, diff.block));
}

void SharedPageStore::attach_worker(Rank rank, FileDescriptor file) {
  detach_worker(rank);
  worker_views_[rank] = std::make_shared<WorkerView>(std::move(file));
}

void SharedPageStore::detach_worker(Rank rank) {
  const auto view = worker_views_.extract(rank);
  if (!view) return;
  // The file's memory is freed with the last of these copies.
  for (const BlockId block : deferred_copies_.list_blocks(*view.mapped()))
    start_deferred_copy(block);
  changes_.submit_changes();
}

const std::byte* SharedPageStore::get_worker_block(Rank rank, BlockId block) {
  return worker_views_.at(rank)->get_block(block);
}

void SharedPageStore::copy_worker_pages(Rank rank, PageSet pages) {
  const std::shared_ptr<const WorkerView>& view = worker_views_.at(rank);
  const auto [copied_pages, freed_pages] = deferred_copies_.record_commit(view, pages);
  if (freed_pages != 0) free_pages(Area::replica, {pages.block, freed_pages});
  if (copied_pages == 0) return;
  // A background thread could not report a failure to map the block.
  view->get_block(pages.block);
  // A critical section that writes few such pages again must not wait behind the bulk copies.
  queue_change(pages.block, WorkerPages{{pages.block, copied_pages}, view},
               count_pages(copied_pages) * kPageSize,
               count_pages(copied_pages) <= kMaxInlineCopyPageCount);
}

bool SharedPageStore::start_deferred_copy(BlockId block) {
  std::optional<WorkerPages> copy = deferred_copies_.take_copy(block);
  if (!copy) return false;
  const size_t size_bytes = count_pages(copy->pages.pages) * kPageSize;
  queue_change(block, std::move(*copy), size_bytes, /*is_small=*/false);
  return true;
}

void SharedPageStore::queue_change(BlockId block, PageChange change, size_t size_bytes,
                                   bool is_small) {
  record_progress();
  if (is_small && inline_change_count_ < kMaxInlineChangeCount &&
      memory_.get_block_state(block).pending_diff_count == 0) {
    ++inline_change_count_;
    return write_change(change);
  }
  // A background thread could not report a failure to map the block.
  memory_.get_block(Area::replica, block);
  changes_.add_change(block, std::move(change), size_bytes);
}

void SharedPageStore::start_background_diffs() {
  inline_change_count_ = 0;
  diff_size_bytes_ = 0;
  changes_.submit_changes();
}

void SharedPageStore::write_change(const PageChange& change) {
  if (const auto* diff = std::get_if<BlockDiff>(&change)) {
    TIDEMARK_CHECK(is_well_formed(*diff) &&
                   tidemark::apply_diff(*diff, prepare_pages({diff->block, diff->pages})));
    return;
  }
  const auto& source = std::get<WorkerPages>(change);
  std::byte* target = prepare_pages(source.pages);
  if (source.outdated_images)
    return source.view->copy_preserved_pages(source.pages, *source.outdated_images, target);
  copy_pages(target, source.view->get_block(source.pages.block), source.pages.pages);
}

std::byte* SharedPageStore::prepare_pages(PageSet pages) {
  const PageMask new_pages =
      pages.pages & ~get_block_mask(populated_pages_, pages.block).fetch_or(pages.pages);
  if (count_pages(new_pages) > kMaxFaultedPageCount) populate_pages({pages.block, new_pages});
  return memory_.get_block(Area::replica, pages.block);
}

// Allocates memory with fewer calls than a fault per page. Only a complete range becomes a huge
// page, because the memory budget counts stored pages.
void SharedPageStore::populate_pages(PageSet pages) {
  const uint32_t first_block = to_index(pages.block) / kBlocksPerHugePage * kBlocksPerHugePage;
  unsigned page_count = 0;
  for (uint32_t block = first_block; block < first_block + kBlocksPerHugePage; ++block) {
    page_count += count_pages(get_block_mask(populated_pages_, BlockId{block}));
  }
  trim_heap(count_pages(pages.pages));
  if (page_count == kBlocksPerHugePage * kPagesPerBlock &&
      collapse_memory(memory_.get_block(Area::replica, BlockId{first_block}))) {
    return;
  }
  std::byte* block = memory_.get_block(Area::replica, pages.block);
  for_each_run(pages.pages, [&](unsigned first, unsigned count) {
    ::madvise(block + first * kPageSize, count * kPageSize, MADV_POPULATE_WRITE);
  });
}

// The heap keeps freed receive buffers for the next step. While the replicas grow, those are the
// large diffs of first writes, which would stay resident beside the pages made from them.
void SharedPageStore::trim_heap(size_t new_page_count) {
  const size_t page_count = populated_page_count_ += new_page_count;
  size_t threshold = next_trim_page_count_;
  const size_t next_threshold =
      page_count + std::max(page_count / kTrimGrowthDivisor, kMinTrimPageCount);
  if (page_count >= threshold &&
      next_trim_page_count_.compare_exchange_strong(threshold, next_threshold)) {
    trim_process_heap();
  }
}

std::byte* SharedPageStore::get_block(Area area, BlockId block) {
  record_progress();
  if (area == Area::replica) {
    start_deferred_copy(block);
    changes_.finish_block(block);
  }
  return memory_.get_block(area, block);
}

// Deferred pages stay with their worker. Their copy would occupy this thread, and the replica's
// memory for many commits.
FreezableStore::PageReader SharedPageStore::create_page_reader(BlockId block) {
  record_progress();
  changes_.finish_block(block);
  const WorkerPages deferred = deferred_copies_.find_copy(block).value_or(WorkerPages{});
  // Another thread could not report a failure to map the block.
  if (deferred.view) deferred.view->get_block(block);
  const std::byte* replica = memory_.get_block(Area::replica, block);
  return [block, deferred, replica](PageMask pages, std::byte* target) {
    const auto get_target = [&](unsigned index) {
      return target + count_pages(pages & get_page_range(0, index)) * kPageSize;
    };
    for_each_run(pages & ~deferred.pages.pages, [&](unsigned first, unsigned count) {
      std::memcpy(get_target(first), replica + first * kPageSize, count * kPageSize);
    });
    for_each_run(pages & deferred.pages.pages, [&](unsigned first, unsigned count) {
      deferred.view->copy_preserved_pages({block, get_page_range(first, count)},
                                          *deferred.outdated_images, get_target(first), first);
    });
  };
}

void SharedPageStore::discard_pages(Area area, PageSet pages) {
  if (area == Area::replica) deferred_copies_.discard_pages(pages);
  free_pages(area, pages);
}

void SharedPageStore::free_pages(Area area, PageSet pages) {
  record_progress();
  if (area == Area::replica) {
    changes_.finish_block(pages.block);
    get_block_mask(populated_pages_, pages.block) &= ~pages.pages;
  }
  ++memory_.get_block_state(pages.block).discard_count;
  for_each_run(pages.pages, [&](unsigned first, unsigned count) {
    punch_hole(file_.get(), NodeMemory::get_offset(area, pages.block) + first * kPageSize,
               count * kPageSize);
  });
}

void SharedPageStore::free_blocks(BlockRange blocks) {
  deferred_copies_.remove_blocks(blocks);
  // A huge page also covers pages that no replica stored.
  memory_.free_blocks(blocks);
  populated_pages_.clear_part(to_index(blocks.begin) * sizeof(PageMask),
                              blocks.size() * sizeof(PageMask));
}

uint32_t SharedPageStore::get_discard_count(BlockId block) const {
  return memory_.get_block_state(block).discard_count;
}

PageMask SharedPageStore::get_pinned_pages(BlockId block) const {
  return memory_.get_block_state(block).pinned_pages;
}

void SharedPageStore::set_pinned_pages(BlockId block, PageMask pages) {
  memory_.get_block_state(block).pinned_pages = pages;
}

}  // namespace tidemark
