#include "worker/session/worker.h"

#include <fmt/format.h>

namespace tidemark {
namespace {

// A timed acquire waits this long for other nodes to hand over a free lock or to report a holder,
// even if its timeout is shorter. Workers that poll would otherwise only pass the token around.
constexpr std::chrono::milliseconds kLockQueryTimeout{500};

template <class Operation>
std::chrono::nanoseconds measure_time(Operation&& operation) {
  const auto start = std::chrono::steady_clock::now();
  operation();
  return std::chrono::steady_clock::now() - start;
}

}  // namespace

template <class Operation>
auto Worker::run_locked(Operation&& operation) {
  WorkerLock lock(context_.mutex);
  try {
    context_.throw_if_failed();
    return operation(lock);
  } catch (const std::exception&) {
    context_.record_failure();
    throw;
  }
}

void Worker::initialize_rank(bool is_restartable, bool is_resumable) {
  // No page is mapped yet, so the wait needs no mutex and stays interruptible.
  const auto reply = context_.call_node<Initialized>(InitializeRequest{is_restartable});
  // A rank that is not restartable starts after a barrier only if a snapshot has restored it.
  if (reply.barrier_count != 0 && !is_restartable && !is_resumable) {
    reject_call(fmt::format(
        "--resume has restored the memory of barrier {}, but flags has neither TDM_RESTARTABLE nor "
        "TDM_RESUMABLE, so the program would run from its start on that memory; see "
        "docs/snapshots.md",
        reply.barrier_count));
  }
  if (is_restartable) positions_.enable_checks();
  restart_count_ = reply.restart_count;
  barrier_count_ = reply.get_resumed_barrier_count();
  reduction_results_ = reply.barrier_results.reductions;
}

// A region that this worker cannot map must not be created, so that a smaller one may follow.
void Worker::check_address_space(const std::string& name, size_t size) try {
  context_.space.check_growth(size);
} catch (const WorkerError&) {
  if (find_region_size(name) == 0) throw;
}

void* Worker::map_array(const std::string& name, size_t size,
                        const std::optional<ArrayType>& type) {
  const SignalBlocker signal_blocker;
  check_address_space(name, size);
  const RegionMapped reply = run_locked([&](WorkerLock&) {
    auto mapped = context_.call_node<RegionMapped>(MapRegionRequest{name, size, type});
    if (mapped.status == TDM_OK) {
      const size_t begin = to_page(mapped.first_block);
      const size_t end = begin + (size + kPageSize - 1) / kPageSize;
      if (type && mapped.array_type && !regions_.contains(end) &&
          !are_compatible(*type, *mapped.array_type)) {
        return RegionMapped{
            TDM_ERROR_INVALID_ARGUMENT,
            fmt::format(
                "the array is {}, but region \"{}\" exists as {}; all workers pass the same "
                "element type and extents, also after --resume",
                describe_array_type(*type), name, describe_array_type(*mapped.array_type))};
      }
      try {
        context_.space.reserve_pages(end);
        regions_[end] = {{begin, end}, name};
      } catch (const WorkerError& error) {
        mapped = {TDM_ERROR_OUT_OF_MEMORY, error.what()};
      }
    }
    return mapped;
  });
  if (reply.status != TDM_OK) throw WorkerError(reply.status, reply.error_message);
  return context_.space.get_address(to_page(reply.first_block));
}

size_t Worker::find_region_size(const std::string& name) {
  return run_locked([&](WorkerLock&) {
    return context_.call_node<RegionMapped>(MapRegionRequest{name, 0}).existing_size;
  });
}

tdm_position* Worker::map_position(const std::string& name) {
  const SignalBlocker signal_blocker;
  const WorkerSettings& settings = context_.channel.get_settings();
  const bool had_writes = positions_.has_writes();
  uint64_t* words = tidemark::map_position(*this, name, settings.rank, settings.worker_count);
  auto* position = reinterpret_cast<tdm_position*>(words);
  positions_.add_position(position, get_phase_history(words), had_writes);
  return position;
}

void Worker::free_region(const std::string& name) {
  const SignalBlocker signal_blocker;
  if (name.starts_with(kHeapRegionName)) {
    reject_call(fmt::format("region \"{}\" holds the heap", name));
  }
  const bool is_mapped = run_locked([&](WorkerLock&) {
    // Inside a split barrier, a freed region and its successor may both be mapped.
    const auto position = std::find_if(regions_.rbegin(), regions_.rend(), [&](const auto& entry) {
      return entry.second.name == name;
    });
    if (position == regions_.rend()) return false;
    uncommitted_contributions_.freed_regions.insert(to_block(position->second.pages.begin));
    return true;
  });
  if (!is_mapped) reject_call(fmt::format("region \"{}\" is not mapped by this worker", name));
}

void Worker::remove_region(BlockId first_block) {
  // Another request to free it may have been made inside a split barrier.
  uncommitted_contributions_.freed_regions.erase(first_block);
  const auto position = regions_.upper_bound(to_page(first_block));
  if (position == regions_.end() || position->second.pages.begin != to_page(first_block)) return;
  std::vector<PageSet> resident_pages;
  position->second.pages.for_each_block([&](BlockId block, PageMask) {
    const BlockState& state = context_.table[block];
    if (state.opened != 0) {
      throw WorkerError(TDM_ERROR_INVALID_ARGUMENT,
                        fmt::format("region \"{}\" was written after this worker arrived at the "
                                    "barrier that frees it",
                                    position->second.name));
    }
    if (state.resident != 0) resident_pages.push_back({block, state.resident});
  });
  evictor_.drop_pages(std::move(resident_pages));
  positions_.remove_positions(context_.space.get_address(position->second.pages.begin),
                              context_.space.get_address(position->second.pages.end));
  // Neighbouring regions share pages of the tables, so the range includes all adjacent freed ones.
  const auto get_end_block = [](size_t end_page) {
    return to_block(get_aligned_range(end_page - 1, kPagesPerExtent).end);
  };
  const BlockId end_block = get_end_block(position->first);
  const auto next = regions_.erase(position);
  evictor_.free_blocks(
      {next == regions_.begin() ? BlockId{0} : get_end_block(std::prev(next)->first),
       next == regions_.end() ? end_block : to_block(next->second.pages.begin)});
}

void Worker::map_heap(size_t arena_size) {
  const SignalBlocker signal_blocker;
  const WorkerSettings& settings = context_.channel.get_settings();
  // The overflow area is as large as the arenas.
  check_address_space(std::string(kHeapRegionName), 2 * arena_size * settings.worker_count);
  const auto regions = map_arenas(*this, arena_size, settings.worker_count);
  if (heap_) return;
  HeapHost& host = *this;
  heap_.emplace(host, regions, arena_size, settings.rank,
                OverflowArea(*this, arena_size, settings.rank, settings.worker_count));
}

SharedHeap& Worker::get_heap() {
  if (!heap_) reject_call("called before tdm_map_heap succeeded in this worker");
  return *heap_;
}

void Worker::acquire_internal_lock(LockId lock_id) {
  if (internal_locks_.contains(lock_id)) return;
  acquire_lock(lock_id);
  internal_locks_.insert(held_locks_.extract(lock_id));
  positions_.set_lock_held(!held_locks_.empty());
}

void Worker::release_internal_locks() {
  if (internal_locks_.empty()) return;
  const SignalBlocker signal_blocker;
  for (const LockId lock_id : std::exchange(internal_locks_, {})) {
    commit_interval({CommitKind::release, lock_id});
  }
}

void Worker::reject_call(const std::string& reason) {
  const WorkerLock lock(context_.mutex);
  context_.throw_if_failed();
  throw WorkerError(TDM_ERROR_INVALID_ARGUMENT, reason);
}

void Worker::check_outside_barrier() {
  if (is_in_barrier_) reject_call("called between tdm_arrive_at_barrier and tdm_complete_barrier");
}

void Worker::check_lock_held(LockId lock_id) {
  check_outside_barrier();
  if (!held_locks_.contains(lock_id)) {
    reject_call(fmt::format("lock_id {} is not held by this worker", to_index(lock_id)));
  }
}

tdm_status Worker::acquire_lock(LockId lock_id, Deadline deadline) {
  const SignalBlocker signal_blocker;
  check_outside_barrier();
  positions_.throw_if_refused();
  if (held_locks_.contains(lock_id)) {
    reject_call(
        fmt::format("lock_id {} is already held by this worker, and locks are not recursive",
                    to_index(lock_id)));
  }
  run_locked([&](WorkerLock& lock) {
    tracking_time_ += measure_time([&] { stager_.flush_pages(lock); });
    fetcher_.expect_grant();
    send_request(AcquireRequest{lock_id});
  });
  const Deadline final_deadline = std::max(deadline, Deadline::clock::now() + kLockQueryTimeout);
  if (deadline < final_deadline) {
    cancel_at_deadline(signal_blocker, deadline, {.is_conditional = true});
  }
  const tdm_status status = wait_for_grant(signal_blocker, final_deadline);
  if (status != TDM_TIMED_OUT) held_locks_.insert(lock_id);
  positions_.set_lock_held(!held_locks_.empty());
  return status;
}

void Worker::release_lock(LockId lock_id) {
  const SignalBlocker signal_blocker;
  check_lock_held(lock_id);
  positions_.check_commit(CommitCause::release);
  commit_release(lock_id);
}

void Worker::commit_release(LockId lock_id) {
  if (heap_) heap_->prepare_release();
  held_locks_.erase(lock_id);
  positions_.set_lock_held(!held_locks_.empty());
  commit_interval({CommitKind::release, lock_id});
  release_internal_locks();
}

tdm_status Worker::wait_condition(ConditionId condition_id, LockId lock_id, Deadline deadline) {
  tdm_status wait_status = TDM_OK;
  std::optional<PositionTracker::Phase> suspended_phase;
  {
    const SignalBlocker signal_blocker;
    check_lock_held(lock_id);
    suspended_phase = positions_.suspend_phase();
    positions_.check_commit(CommitCause::condition_wait);
    // It may acquire a lock, which is impossible once the wait has started.
    if (heap_) heap_->prepare_release();
    run_locked([&](WorkerLock&) { context_.call_node<Committed>(WaitRequest{condition_id}); });
    commit_release(lock_id);
    wait_status = wait_for_grant(signal_blocker, deadline);
  }
  if (suspended_phase) positions_.open_phase(*suspended_phase);
  return acquire_lock(lock_id) == TDM_OWNER_DIED ? TDM_OWNER_DIED : wait_status;
}

void Worker::signal_condition(const SignalRequest& request) {
  const SignalBlocker signal_blocker;
  check_outside_barrier();
  run_locked([&](WorkerLock&) { send_request(request); });
}

void Worker::wait_barrier(CommitKind kind) {
  // A worker that waits for one of these locks could never arrive at the final barrier.
  while (kind == CommitKind::finalize && !held_locks_.empty()) release_lock(*held_locks_.begin());
  arrive_at_barrier(kind);
  complete_barrier();
  if (kind == CommitKind::barrier) release_internal_locks();
}

void Worker::arrive_at_barrier(CommitKind kind) {
  const SignalBlocker signal_blocker;
  check_outside_barrier();
  positions_.check_commit(kind == CommitKind::finalize ? CommitCause::finalization
                                                       : CommitCause::barrier);
  commit_interval({kind});
  is_in_barrier_ = true;
}

void Worker::complete_barrier() {
  const SignalBlocker signal_blocker;
  if (!is_in_barrier_) reject_call("called without a preceding tdm_arrive_at_barrier");
  wait_for_grant(signal_blocker, kNoDeadline);
}

void Worker::pass_barrier(Granted& grant) {
  barrier_count_ = grant.barrier_count;
  reduction_results_ = std::move(grant.barrier_results.reductions);
  for (const BlockId first_block : grant.barrier_results.freed_regions) remove_region(first_block);
  evictor_.free_idle_memory();
}

void Worker::contribute_value(ReductionKey key, double value) {
  const SignalBlocker signal_blocker;
  run_locked([&](WorkerLock&) { uncommitted_contributions_.reductions.add_value(key, value); });
  positions_.record_write(&uncommitted_contributions_);
}

double Worker::get_reduction(ReductionKey key) {
  const SignalBlocker signal_blocker;
  return run_locked([&](WorkerLock&) {
    const auto position = reduction_results_.find(key);
    return position == reduction_results_.end() ? get_identity(key.operation) : position->second;
  });
}

void Worker::commit_interval(CommitRequest request) {
  run_locked([&](WorkerLock& lock) {
    tracking_time_ += measure_time([&] { stager_.flush_pages(lock); });
    if (request.kind == CommitKind::finalize) stager_.stop_streaming();
    fetcher_.expect_grant();
    request.contributions = std::exchange(uncommitted_contributions_, {});
    request.tracking_ns = std::exchange(tracking_time_, {}).count();
    const bool is_release = request.kind == CommitKind::release;
    context_.call_node<Committed>(std::move(request));
    positions_.record_commit();
    const auto closing_time = measure_time([&] { tracker_.close_interval(); });
    evictor_.finish_interval();
    // After an arrival, this time is part of the wait for the barrier.
    if (is_release) tracking_time_ += closing_time;
  });
}

void Worker::protect_written_pages() {
  const SignalBlocker signal_blocker;
  run_locked([&](WorkerLock&) {
    tracking_time_ += measure_time([&] { tracker_.protect_opened_pages(); });
  });
}

void Worker::send_request(WorkerRequest request) {
  context_.channel.queue_request(std::move(request));
  context_.channel.send_requests();
}

bool Worker::cancel_at_deadline(const SignalBlocker& signal_blocker, Deadline deadline,
                                CancelRequest request) {
  if (context_.channel.wait_for_grant(signal_blocker.get_previous_signals(), deadline))
    return false;
  run_locked([&](WorkerLock&) { send_request(request); });
  return true;
}

tdm_status Worker::wait_for_grant(const SignalBlocker& signal_blocker, Deadline deadline) {
  if (cancel_at_deadline(signal_blocker, deadline, {})) {
    context_.channel.wait_for_grant(signal_blocker.get_previous_signals());
  }
  WorkerReply reply = context_.channel.receive_grant();
  const bool is_barrier = std::exchange(is_in_barrier_, false);
  const Granted grant = run_locked([&](WorkerLock&) {
    auto granted = unwrap_reply<Granted>(std::move(reply));
    tracking_time_ += measure_time([&] { fetcher_.apply_grant(granted); });
    if (is_barrier) pass_barrier(granted);
    return granted;
  });
  if (grant.status < 0) throw WorkerError(grant.status, grant.error_message);
  return grant.status;
}

void Worker::serve_as_shadow(int input_descriptor) {
  context_.channel.get_node_memory().enter_shadow_mode(input_descriptor);
  regions_[kAddressSpaceSize / kPageSize] = {{0, kAddressSpaceSize / kPageSize}};
  for (;;) {
    wait_barrier(CommitKind::barrier);
    kernels_.repeat_kernel();
  }
}

bool Worker::handle_fault(const void* address, bool is_known_write, bool is_bus_error) {
  const uintptr_t offset = reinterpret_cast<uintptr_t>(address) -
                           reinterpret_cast<uintptr_t>(context_.space.get_address(0));
  if (offset >= kAddressSpaceSize) return false;
  const size_t page = offset / kPageSize;
  WorkerLock lock(context_.mutex);
  const auto position = regions_.upper_bound(page);
  if (position == regions_.end() || !position->second.pages.contains_page(page)) return false;
  // A shadow has mapped no region.
  context_.space.reserve_pages(page + 1);
  const PageRange region =
      position->second.pages.intersect_with({0, context_.space.get_reserved_page_count()});

  if (is_bus_error && !context_.protection.is_trapped(to_block(page))) return false;
  const BlockState& state = context_.table[to_block(page)];
  const auto is_readable = [&] { return (state.readable & to_page_bit(page)) != 0; };
  if (is_bus_error && is_readable()) {
    context_.protection.repopulate_block(to_block(page));
    return true;
  }
  // If another thread has just served a read fault here, this merely opens the page needlessly.
  const bool is_write = is_known_write || is_readable();
  if (is_known_write) positions_.record_write(address);
  if (is_write) tracking_time_ += measure_time([&] { stager_.wait_for_flush(lock); });
  if (!context_.failure) evictor_.enforce_limit();
  if (!is_readable()) fetcher_.handle_read_fault(page, region);
  // Inside a split barrier, the node frees a region before this worker learns of it.
  if ((state.resident & to_page_bit(page)) == 0) return false;
  if (is_write && is_readable() && (state.writable & to_page_bit(page)) == 0) {
    context_.throw_if_failed();
    tracking_time_ += measure_time([&] { tracker_.handle_write_fault(page, region); });
  }
  return true;
}

}  // namespace tidemark
