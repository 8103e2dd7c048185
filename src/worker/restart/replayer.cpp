#include "worker/restart/replayer.h"

#include <fmt/format.h>

namespace tidemark {
namespace {

std::string describe_commit(CommitKind kind, LockId lock_id) {
  if (kind == CommitKind::release) return fmt::format("a release of lock {}", to_index(lock_id));
  return kind == CommitKind::barrier ? "an arrival at a barrier" : "tdm_finalize_worker";
}

std::string describe_grant(std::optional<LockId> lock_id) {
  return lock_id ? fmt::format("an acquire of lock {}", to_index(*lock_id))
                 : "the end of a barrier or a condition wait";
}

}  // namespace

std::string describe_divergence(uint64_t commit_number, const std::string& difference) {
  return fmt::format(
      "it diverged at commit {}: {}. Likely causes are a data race on shared memory, "
      "threads whose order changes a result (such as a dynamic OpenMP schedule), uninitialized "
      "memory, and the instructions RDRAND and RDTSC; see docs/reference/restart.md",
      commit_number, difference);
}

Replayer::Replayer(const Inputs& inputs, const ReplayOrigin& origin, const RegionMap& regions,
                   FailureHandler failure_handler)
    : regions_(regions),
      failure_handler_(failure_handler),
      log_(inputs.log, inputs.commit_count, /*accepts_trial_commit=*/inputs.channel == nullptr),
      view_(inputs.base_address, inputs.memory_limit_bytes, inputs.channel),
      next_commit_number_(origin.commit_count + 1),
      remaining_commit_count_(inputs.commit_count),
      origin_commit_count_(origin.commit_count),
      page_hashes_(inputs.page_hashes),
      awaited_grant_(origin.awaited_grant),
      restart_count_(origin.restart_count) {
  if (!regions_.empty()) view_.reserve_pages(regions_.rbegin()->first);
  view_.load_view(origin.view, inputs.checkpoint);
  if (!is_finished()) begin_interval();
}

template <class Operation>
auto Replayer::run_locked(Operation&& operation) {
  const std::scoped_lock lock(mutex_);
  try {
    return operation();
  } catch (const UnrecordedStore& store) {
    failure_handler_(
        describe_divergence(next_commit_number_, describe_store({store.page, store.page + 1})));
  } catch (const std::exception& error) {
    failure_handler_(error.what());
  }
  std::abort();
}

void Replayer::throw_divergence(const std::string& difference) const {
  throw std::runtime_error(describe_divergence(next_commit_number_, difference));
}

void Replayer::begin_interval() {
  next_commit_ = log_.read_next_commit();
  view_.open_pages(next_commit_, log_.list_dropped_pages());
  begin_segment();
}

void Replayer::begin_segment() {
  for (InputRecord record; (record = log_.peek_record()).kind < InputKind::grant;
       log_.skip_record()) {
    if (record.kind == InputKind::value) {
      values_.push_back(record.decode_payload<LoggedValue>());
    } else if (record.kind == InputKind::restart) {
      restart_count_ = record.decode_payload<LoggedRestart>().restart_count;
      // The process that recorded the following records started with an empty view.
      view_.remove_all_pages();
    } else if (record.kind != InputKind::system_calls && record.kind != InputKind::trial_commit &&
               record.kind != InputKind::commit_preview) {
      view_.apply_record(record);
    }
  }
  view_.begin_segment();
}

template <class Value>
Value Replayer::take_value(const std::string& label) {
  const auto entry = std::ranges::find(values_, label, &LoggedValue::label);
  if (entry == values_.end()) {
    throw_divergence(fmt::format("the program needs {}, but the failed process did not before {}",
                                 label, describe_next_operation()));
  }
  const InputRecord record{.payload = entry->bytes.get_view()};
  values_.erase(entry);
  return record.decode_payload<Value>();
}

std::string Replayer::find_growth_error(size_t size) {
  return run_locked([&] { return take_value<std::string>(get_growth_label(size)); });
}

RegionMapped Replayer::map_region(const MapRegionRequest& request) {
  return run_locked([&] {
    auto mapped = take_value<RegionMapped>(get_region_label(request));
    if (mapped.status == TDM_OK) view_.reserve_pages(get_pages(request, mapped).end);
    return mapped;
  });
}

bool Replayer::log_decision(const std::string& label, bool /*value*/) {
  return run_locked([&] { return take_value<bool>(label); });
}

Granted Replayer::acquire_lock(LockId lock_id, const SignalBlocker& /*signal_blocker*/,
                               Deadline /*deadline*/) {
  return replay_grant(lock_id);
}

Granted Replayer::wait_for_grant(const SignalBlocker& /*signal_blocker*/, Deadline /*deadline*/) {
  awaited_grant_ = AwaitedGrant::none;
  return replay_grant(std::nullopt);
}

Granted Replayer::replay_grant(std::optional<LockId> lock_id) {
  return run_locked([&] {
    const InputRecord record = log_.peek_record();
    std::optional<LoggedGrant> logged;
    if (record.kind == InputKind::grant) logged = record.decode_payload<LoggedGrant>();
    if (!logged || logged->lock != lock_id) {
      throw_divergence(fmt::format("the program reaches {} instead of {}", describe_grant(lock_id),
                                   describe_next_operation()));
    }
    log_.skip_record();
    view_.end_segment();
    begin_segment();
    return std::move(logged->grant);
  });
}

void Replayer::commit_interval(CommitRequest request) {
  run_locked([&] {
    // A later store must fault, because the view ends with the last commit.
    if (remaining_commit_count_ == 1) view_.close_exclusive_pages();
    view_.close_pages(next_commit_);
    view_.begin_segment();
    verify_commit(request);
    if (request.kind != CommitKind::release) awaited_grant_ = AwaitedGrant::barrier;
    if (--remaining_commit_count_ == 0) return;
    ++next_commit_number_;
    log_.skip_record();
    view_.end_segment();
    begin_interval();
  });
}

void Replayer::verify_commit(const CommitRequest& request) {
  if (log_.peek_record().kind != InputKind::commit || request.kind != next_commit_.kind ||
      request.lock != next_commit_.lock) {
    throw_divergence(fmt::format("the program reaches {} instead of {}",
                                 describe_commit(request.kind, request.lock),
                                 describe_next_operation()));
  }
  for (const OpenedBlock& opened : next_commit_.blocks) {
    const PageMask pages = opened.hashed_pages;
    if (view_.hash_pages({opened.block, pages}) == opened.hash) continue;
    throw_divergence(describe_store({to_page(opened.block, std::countr_zero(pages)),
                                     to_page(opened.block, std::bit_width(pages))}));
  }
  view_.verify_unhashed_pages(next_commit_);
  verify_returned_pages();
  if (hash_contributions(request.contributions) != next_commit_.contribution_hash) {
    throw_divergence("the program has contributed other values to a reduction");
  }
}

void Replayer::verify_returned_pages() {
  for (; !page_hashes_.empty() &&
         origin_commit_count_ + page_hashes_.front().commit_count == next_commit_number_;
       page_hashes_ = page_hashes_.subspan(1)) {
    const auto [block, pages] = page_hashes_.front().pages;
    if ((pages & ~view_.get_valid_pages(block)) == 0 &&
        compute_page_hash(view_.load_block({block, pages}), pages) == page_hashes_.front().hash) {
      continue;
    }
    throw_divergence(describe_store(
        {to_page(block, std::countr_zero(pages)), to_page(block, std::bit_width(pages))}));
  }
}

bool Replayer::handle_fault(const PageFault& fault) {
  if (fault.is_bus_error) return false;
  return run_locked([&] {
    if (view_.handle_fault(fault)) return true;
    throw_divergence(fmt::format("the program {} {}, unlike the failed process",
                                 fault.is_known_write ? "writes" : "reads",
                                 describe_pages({fault.page, fault.page + 1})));
  });
}

PageImage Replayer::get_page_image(PageSet pages) {
  return run_locked([&] {
    if (const PageMask absent_pages = pages.pages & ~view_.get_valid_pages(pages.block)) {
      const size_t page = to_page(pages.block, std::countr_zero(absent_pages));
      throw std::runtime_error("the replayed view lacks " + describe_pages({page, page + 1}));
    }
    return encode_image(pages, view_.load_block(pages));
  });
}

std::string Replayer::describe_next_operation() const {
  const InputRecord record = log_.peek_record();
  return record.kind == InputKind::grant ? describe_grant(record.decode_payload<LoggedGrant>().lock)
                                         : describe_commit(next_commit_.kind, next_commit_.lock);
}

std::string Replayer::describe_store(PageRange pages) const {
  return "the program has written other values within " + describe_pages(pages);
}

std::string Replayer::describe_pages(PageRange pages) const {
  const MappedRegion* region = find_region(regions_, pages.begin);
  if (region == nullptr) return fmt::format("shared page {}", pages.begin);
  return fmt::format(
      "bytes {} to {} of region \"{}\"", (pages.begin - region->pages.begin) * kPageSize,
      std::min((pages.end - region->pages.begin) * kPageSize, region->size) - 1, region->name);
}

}  // namespace tidemark
