// The parts of RestartController, Checkpointer and LiveEngine that serve interval checkpoints.
#include "common/check.h"
#include "worker/restart/restart_controller.h"

namespace tidemark {
namespace {

// The image has a private copy of the changes of these pages.
constexpr size_t kMaxDirtyPageCount = (size_t{256} << 20) / kPageSize;
// That copy is not charged to the memory limit, so it must be small beside it.
constexpr uint64_t kMemoryLimitDivisor = 8;

}  // namespace

bool RestartController::take_interval_checkpoint(AwaitedGrant awaited_grant) {
  LiveEngine* const engine = live_engine_;
  if (engine == nullptr) return false;
  Checkpointer& checkpointer = engine->get_checkpointer();
  WorkerLock session_lock(session_.mutex, std::defer_lock);
  if (!take_checkpoint(CheckpointKind::interval, awaited_grant, session_lock))
    return checkpointer.select_interval_checkpoint();
  // The commit of this interval has a checkpoint of its own.
  TIDEMARK_CHECK(get_replayer().is_finished());
  finish_replay();
  return true;
}

bool Checkpointer::can_save_open_interval() const {
  size_t dirty_page_count = 0;
  for (const BlockId block : tracker_.get_opened_blocks()) {
    // A compact twin would stay expanded until the commit, which may exceed the memory limit.
    if (context_.table[block].compact != 0) return false;
    dirty_page_count += count_pages(context_.table[block].get_dirty_pages());
  }
  const uint64_t limit_bytes = context_.channel.get_settings().memory_limit_bytes;
  // Exclusive pages have no twins.
  return is_protected() && !exclusive_.has_pages() && !cutter_.is_cut_due() &&
         dirty_page_count <= kMaxDirtyPageCount &&
         dirty_page_count * kPageSize <= limit_bytes / kMemoryLimitDivisor;
}

bool Checkpointer::select_interval_checkpoint() {
  const WorkerLock lock(context_.mutex);
  if (!std::exchange(has_interval_checkpoint_, false)) return false;
  try {
    context_.call_node<Acknowledged>(OutputRequest{.selects_checkpoint = true});
  } catch (const WorkerError&) {
    context_.record_failure();
    throw;
  }
  return true;
}

void LiveEngine::restore_interval(const OpenInterval& interval, const RegionMap& regions) {
  const SignalBlocker signal_blocker;
  // The node has reserved them. The program already has the status of its first acquire.
  for (const LockId lock_id : interval.locks) {
    const Granted grant = acquire_lock(lock_id, signal_blocker, kNoDeadline);
    if (grant.status < 0) throw WorkerError(grant.status, grant.error_message);
  }
  if (interval.writes.empty()) return;
  // The program's other threads are running. A fault opens more pages than the one that is restored
  // next, and only a thread that faults waits for the caller's session lock.
  {
    const WorkerLock lock(context_.mutex);
    context_.protection.withhold_access();
  }
  for (const OpenInterval::BlockWrites& writes : interval.writes) {
    std::span<const std::byte> records = writes.records;
    auto size = writes.record_sizes.begin();
    for_each_page(writes.pages.pages, [&](unsigned index) {
      const size_t page = to_page(writes.pages.block, index);
      restore_write(page, find_region(regions, page)->pages, records.first(*size));
      records = records.subspan(*size++);
    });
  }
  const WorkerLock lock(context_.mutex);
  context_.protection.end_withholding();
}

void LiveEngine::restore_write(size_t page, PageRange region, std::span<const std::byte> record) {
  // A fault fails only if the open barrier has freed the region.
  do {
    const WorkerLock lock(context_.mutex);
    context_.throw_if_failed();
    if ((context_.table[to_block(page)].writable & to_page_bit(page)) == 0) continue;
    const bool is_valid = apply_masked_record(record, context_.space.get_alias(page));
    TIDEMARK_CHECK(is_valid);
    return;
  } while (handle_fault({page, region, /*is_known_write=*/true}));
}

}  // namespace tidemark
