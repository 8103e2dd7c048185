#include "worker/memory/page_log_policy.h"

#include <algorithm>

#include "common/pages.h"

namespace tidemark {
namespace {

constexpr uint64_t kTypicalDiffSize = kPageSize / 2;
// The diffs of a bulk commit still count after the small commits of its step.
constexpr uint64_t kOmissionDecayDivisor = 16;
constexpr uint64_t kMinScanBytesWithoutCheckpoints = uint64_t{4} << 30;

}  // namespace

void PageLogPolicy::record_logged_change(uint64_t size_bytes) {
  change_bytes_ += size_bytes;
  ++changed_page_count_;
}

void PageLogPolicy::record_unlogged_changes(size_t page_count) {
  deficit_bytes_ -= std::min(deficit_bytes_, page_count * mean_change_bytes_);
}

void PageLogPolicy::record_whole_pages(size_t page_count) {
  whole_page_bytes_ += page_count * kPageSize;
}

void PageLogPolicy::record_fetched_pages(size_t page_count) {
  fetched_page_bytes_ += page_count * kPageSize;
}

void PageLogPolicy::avoid_checkpoints() {
  checkpoint_cost_bytes_ = 0;
  min_scan_bytes_ = kMinScanBytesWithoutCheckpoints;
}

bool PageLogPolicy::is_scan() const {
  return fetched_page_bytes_ > std::max(min_scan_bytes_, checkpoint_cost_bytes_ + omittable_bytes_);
}

bool PageLogPolicy::is_checkpoint_cheaper() const {
  if (is_scan()) return true;
  if (checkpoint_cost_bytes_ == 0) return false;
  return is_active_ ? change_bytes_ + whole_page_bytes_ > checkpoint_cost_bytes_
                    : change_bytes_ > checkpoint_cost_bytes_ + omittable_bytes_;
}

void PageLogPolicy::record_commit_checkpoint(size_t view_page_count) {
  if (!is_active_) {
    if (is_scan()) return;
    mean_change_bytes_ = change_bytes_ / std::max<size_t>(changed_page_count_, 1);
    deficit_bytes_ = 0;
  }
  deficit_bytes_ += checkpoint_cost_bytes_ + omittable_bytes_;
  // A view that is smaller than a few checkpoints must not end the policy within one step.
  is_active_ = deficit_bytes_ <= view_page_count * kPageSize + checkpoint_cost_bytes_;
}

void PageLogPolicy::record_commit(size_t omittable_page_count) {
  omittable_bytes_ = std::max(omittable_bytes_ - omittable_bytes_ / kOmissionDecayDivisor,
                              omittable_page_count * kTypicalDiffSize);
  change_bytes_ = changed_page_count_ = whole_page_bytes_ = fetched_page_bytes_ = 0;
}

}  // namespace tidemark
