#include "restart/clocks/coarse_clocks.h"

#include <algorithm>

#include "restart/image/kernel_state.h"
#include "restart/log/hints.h"
#include "restart/log/write_run.h"

namespace tidemark {
namespace {

constexpr uint64_t kMaxExactReadingCount = uint64_t{1} << 18;
constexpr int64_t kInitialResolutionNs = 1000;
// The resolution doubles after this many steps, so it stays below 1/32,768 of the time that the
// program has polled for.
constexpr uint64_t kStepCountPerResolution = uint64_t{1} << 15;
constexpr uint64_t kMaxDoublingCount = 20;
// That of CLOCK_REALTIME_COARSE.
constexpr int64_t kMaxKernelResolutionNs = 10'000'000;
constexpr int64_t kMinReadingTimeNs = 5;

}  // namespace

bool CoarseClocks::count_reading(clockid_t id) {
  return id >= 0 && id < std::ssize(steps_) && ++reading_count_ > kMaxExactReadingCount;
}

int64_t CoarseClocks::get_resolution_ns() const {
  return kInitialResolutionNs << std::min(step_count_ / kStepCountPerResolution, kMaxDoublingCount);
}

// Returns false if the program has diverged, and may wait for a step that the log lacks.
bool CoarseClocks::try_repeat_step(clockid_t id) {
  Step& step = steps_[id];
  const CallRecord* const record = log_state.reader.peek_record();
  if (record != nullptr && record->number == kCoarseClockNumber && record->result == id &&
      record->checksum <= reading_count_) {
    std::memcpy(&step.time, record->get_data(), sizeof step.time);
    step.reading_number = reading_count_;
    ++step_count_;
    log_state.reader.consume_record();
    return true;
  }
  const auto max_repetition_count =
      static_cast<uint64_t>((get_resolution_ns() + kMaxKernelResolutionNs) / kMinReadingTimeNs);
  const bool has_later_step = record != nullptr && record->number == kCoarseClockNumber &&
                              record->checksum > reading_count_;
  return step.reading_number != 0 &&
         (has_later_step || reading_count_ - step.reading_number <= max_repetition_count);
}

long CoarseClocks::read_clock(clockid_t id, timespec& time, bool& is_live,
                              LiveReader read_live_clock, bool may_use_vdso) {
  const RecordingScope scope;
  Step& step = steps_[id];
  write_run.end_run();
  if (is_replaying() && try_repeat_step(id)) return time = step.time, 0;
  if (requires_hints()) report_divergence(FixedMessage("the log lacks a reading of clock {}", id));
  is_live = true;
  const long result = read_live_clock(id, &time, may_use_vdso);
  if (result != 0 || is_replaying()) return result;
  const int64_t change_ns = (to_duration(time) - to_duration(step.time)).count();
  if (step.reading_number != 0 && change_ns >= 0 && change_ns < get_resolution_ns())
    return time = step.time, 0;
  step = {time, reading_count_};
  ++step_count_;
  append_hint(kCoarseClockNumber, reading_count_, id, {&time, sizeof time});
  return 0;
}

}  // namespace tidemark
