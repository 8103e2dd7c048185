#include "node/shared_page_store.h"

#include <pthread.h>

#include "common/check.h"
#include "common/memory_advice.h"
#include "common/progress.h"
#include "node/process_heap.h"
#include "protocol/types/page_image.h"

namespace tidemark {
namespace {

// The calling thread applies diffs up to this size itself. Larger ones, even of a few pages, come
// in thousands with tiles, and would delay its messages.
constexpr size_t kMaxInlineDiffSize = 256;
// Up to this many new pages are allocated by their faults.
constexpr unsigned kMaxFaultedPageCount = 4;
constexpr unsigned kMaxInlineCopyPageCount = 4;
// Beyond this the caller applies the block's diffs itself, which bounds the backlog (I6).
constexpr uint32_t kMaxPendingDiffCount = 16;

constexpr uint32_t kBlocksPerHugePage = kHugePageSize / kBlockSize;
// A huge page at most doubles the memory of the pages that it replaces.
constexpr unsigned kMinCollapsePageCount = kBlocksPerHugePage * kPagesPerBlock / 2;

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
                       MAP_PRIVATE | MAP_ANONYMOUS) {
  for (unsigned index = 0; index < thread_count; ++index) {
    threads_.emplace_back([this] { run_background_thread(); });
  }
}

SharedPageStore::~SharedPageStore() {
  const std::lock_guard lock(mutex_);
  is_stopping_ = true;
  work_available_.notify_all();
}

void SharedPageStore::apply_diff(const BlockDiff& diff) {
  queue_change({diff.block, diff.pages}, diff);
}

void SharedPageStore::attach_worker(Rank rank, FileDescriptor file) {
  worker_views_[rank] = std::make_shared<WorkerView>(std::move(file));
}

const std::byte* SharedPageStore::get_worker_block(Rank rank, BlockId block) {
  return worker_views_.at(rank)->mapping.get_address(to_index(block) * kBlockSize);
}

void SharedPageStore::copy_worker_pages(Rank rank, PageSet pages) {
  queue_change(pages,
               WorkerPages{pages, {worker_views_.at(rank), get_worker_block(rank, pages.block)}});
}

void SharedPageStore::queue_change(PageSet pages, Change change) {
  record_progress();
  std::atomic<uint32_t>& pending_count = memory_.get_block_state(pages.block).pending_diff_count;
  if (pending_count >= kMaxPendingDiffCount) finish_block(pages.block);
  const auto* diff = std::get_if<BlockDiff>(&change);
  // A critical section that writes such pages again must not wait behind the bulk copies.
  const bool is_small = diff != nullptr ? diff->bytes.size() <= kMaxInlineDiffSize
                                        : count_pages(pages.pages) <= kMaxInlineCopyPageCount;
  if (pending_count == 0 && is_small) return write_change(change);
  // A background thread could not report a failure to map the block.
  memory_.get_block(Area::replica, pages.block);
  const std::lock_guard lock(mutex_);
  ++pending_count;
  const auto [entry, is_new] = pending_.try_emplace(pages.block);
  entry->second.diffs.push_back(std::move(change));
  if (is_new) ready_blocks_.push_back(pages.block);
  has_new_diffs_ = true;
}

void SharedPageStore::start_background_diffs() {
  if (std::exchange(has_new_diffs_, false)) work_available_.notify_all();
}

void SharedPageStore::finish_pending_diffs() {
  for (std::unique_lock lock(mutex_); !pending_.empty(); lock.lock()) {
    const BlockId block = pending_.begin()->first;
    lock.unlock();
    record_progress();
    finish_block(block);
  }
}

void SharedPageStore::write_change(const Change& change) {
  if (const auto* diff = std::get_if<BlockDiff>(&change)) {
    TIDEMARK_CHECK(is_well_formed(*diff) &&
                   tidemark::apply_diff(*diff, prepare_pages({diff->block, diff->pages})));
    return;
  }
  const auto& source = std::get<WorkerPages>(change);
  copy_pages(prepare_pages(source.pages), source.block.get(), source.pages.pages);
}

std::byte* SharedPageStore::prepare_pages(PageSet pages) {
  const PageMask new_pages =
      pages.pages & ~get_block_mask(populated_pages_, pages.block).fetch_or(pages.pages);
  if (count_pages(new_pages) > kMaxFaultedPageCount) populate_pages({pages.block, new_pages});
  return memory_.get_block(Area::replica, pages.block);
}

// Allocates memory with fewer calls than a fault per page, and as a huge page where it is dense.
void SharedPageStore::populate_pages(PageSet pages) {
  const uint32_t first_block = to_index(pages.block) / kBlocksPerHugePage * kBlocksPerHugePage;
  unsigned page_count = 0;
  for (uint32_t block = first_block; block < first_block + kBlocksPerHugePage; ++block) {
    page_count += count_pages(get_block_mask(populated_pages_, BlockId{block}));
  }
  trim_heap(count_pages(pages.pages));
  if (page_count >= kMinCollapsePageCount &&
      collapse_memory(memory_.get_block(Area::replica, BlockId{first_block}))) {
    for (uint32_t block = first_block; block < first_block + kBlocksPerHugePage; ++block) {
      get_block_mask(populated_pages_, BlockId{block}) = kAllPages;
    }
    return trim_heap(kBlocksPerHugePage * kPagesPerBlock - page_count);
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

void SharedPageStore::run_background_thread() {
  ::pthread_setname_np(::pthread_self(), "tidemark-apply");
  std::unique_lock lock(mutex_);
  while (true) {
    work_available_.wait(lock, [this] { return is_stopping_ || !ready_blocks_.empty(); });
    if (is_stopping_) return;
    const BlockId block = ready_blocks_.front();
    ready_blocks_.pop_front();
    drain_block(lock, block);
  }
}

void SharedPageStore::drain_block(std::unique_lock<std::mutex>& lock, BlockId block) {
  const auto entry = pending_.find(block);
  if (entry == pending_.end() || entry->second.is_being_applied) return;
  PendingDiffs& pending = entry->second;
  pending.is_being_applied = true;
  while (!pending.diffs.empty()) {
    std::vector<Change> diffs = std::exchange(pending.diffs, {});
    const auto diff_count = static_cast<uint32_t>(diffs.size());
    lock.unlock();
    for (const Change& change : diffs) write_change(change);
    diffs.clear();
    lock.lock();
    memory_.get_block_state(block).pending_diff_count -= diff_count;
  }
  pending_.erase(block);
  block_finished_.notify_one();
}

void SharedPageStore::finish_block(BlockId block) {
  if (memory_.get_block_state(block).pending_diff_count == 0) return;
  std::unique_lock lock(mutex_);
  drain_block(lock, block);
  block_finished_.wait(lock, [&] { return !pending_.contains(block); });
}

std::byte* SharedPageStore::get_block(Area area, BlockId block) {
  record_progress();
  if (area == Area::replica) finish_block(block);
  return memory_.get_block(area, block);
}

void SharedPageStore::discard_pages(Area area, PageSet pages) {
  record_progress();
  if (area == Area::replica) {
    finish_block(pages.block);
    get_block_mask(populated_pages_, pages.block) &= ~pages.pages;
  }
  ++memory_.get_block_state(pages.block).discard_count;
  for_each_run(pages.pages, [&](unsigned first, unsigned count) {
    punch_hole(file_.get(), NodeMemory::get_offset(area, pages.block) + first * kPageSize,
               count * kPageSize);
  });
}

void SharedPageStore::free_blocks(BlockRange blocks) {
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
