#include "worker/restart/replay_checker.h"

#include <fmt/format.h>

namespace tidemark {
namespace {

// What has followed the commits of one phase. Snapshots store these values.
enum Entry : uint8_t {
  kUnobserved,
  kSometimesWritten,
  kAlwaysWritten,
  kNeverWritten,
  // A resumed step lacked the writes that all earlier steps had.
  kWritesMissing,
  // In addition, all later steps have had them.
  kWritesLost,
  // Only a resumed step had writes, and a later step has made the first of them before the commit.
  kWritesRepeated,
};

uint8_t add_uninterrupted_step(uint8_t entry, bool has_write) {
  switch (entry) {
    case kUnobserved:
      return has_write ? kAlwaysWritten : kNeverWritten;
    case kWritesMissing:
      return has_write ? kWritesLost : kSometimesWritten;
    default:
      const bool is_write_expected = entry == kAlwaysWritten || entry == kWritesLost;
      return has_write == is_write_expected ? entry : uint8_t{kSometimesWritten};
  }
}

}  // namespace

void ReplayChecker::begin_observation(const Observation& observation) {
  observation_ = observation;
  first_write_address_ = kNoWrite;
  has_matching_write_ = false;
}

void ReplayChecker::record_write(const void* address) {
  const uintptr_t value = is_lock_held_ ? kLockedWrite : reinterpret_cast<uintptr_t>(address);
  uintptr_t expected = kNoWrite;
  first_write_address_.compare_exchange_strong(expected, value);
  if (value == extra_write_address_) has_matching_write_ = true;
}

void ReplayChecker::end_observation() {
  if (!observation_) return;
  const auto [position, next_phase, history, is_resumed] = *observation_;
  observation_.reset();
  const uintptr_t address = first_write_address_;
  if (has_matching_write_ && extra_write_ && extra_write_->position == position &&
      next_phase <= extra_write_->entry_index &&
      history[extra_write_->entry_index] == kNeverWritten) {
    history[extra_write_->entry_index] = kWritesRepeated;
  }
  if (next_phase == 0) return;
  // A write to the position begins the next phase or step.
  const bool has_write = address != kNoWrite && address != kLockedWrite &&
                         address - reinterpret_cast<uintptr_t>(position) >= sizeof *position;
  const size_t entry_index = (next_phase - 1) % history.size();
  uint8_t& entry = history[entry_index];
  if (!is_resumed) {
    entry = add_uninterrupted_step(entry, has_write);
  } else if (entry == kAlwaysWritten && !has_write) {
    entry = kWritesMissing;
  } else if (entry == kNeverWritten && has_write && !has_skipped_phase_) {
    extra_write_ = {position, entry_index};
    extra_write_address_ = address;
  }
}

std::optional<std::string> ReplayChecker::find_mismatch(PhaseHistory history) {
  for (size_t phase = 0; phase < history.size(); ++phase) {
    if (history[phase] == kWritesLost) {
      return fmt::format(
          "after a restart, this rank skipped the writes that follow the commit of phase {} in all "
          "other steps",
          phase);
    }
    if (history[phase] == kWritesRepeated) {
      return fmt::format("after a restart, this rank repeated writes that phase {} had committed",
                         phase);
    }
  }
  return std::nullopt;
}

}  // namespace tidemark
