#include "restart/signals/watchdog.h"

#include <sys/time.h>

#include <algorithm>
#include <chrono>
#include <utility>

#include "restart/image/kernel_state.h"
#include "restart/log/hints.h"

namespace tidemark {
namespace {

using namespace std::chrono_literals;
using std::chrono::microseconds;

// The other ranks' alarms keep running during a replay. A shorter one therefore keeps its commit
// checkpoints, which leave nothing to replay.
constexpr std::chrono::seconds kMinDelay{60};
constexpr int kMinDelayPerReplayTime = 4;

// `absent` also stands for every other use of ITIMER_REAL.
enum class WatchdogState : uint8_t { absent, armed, cancelled };

struct WatchdogRecord {
  itimerval previous_setting{};
  // Of CLOCK_REALTIME.
  microseconds call_time{};
};

constinit std::atomic<WatchdogState> watchdog_state = WatchdogState::absent;
// Of CLOCK_REALTIME. It is zero unless the last call was replayed, and has armed the timer.
constinit std::atomic<microseconds> replayed_deadline{};

microseconds read_real_time() {
  return std::chrono::duration_cast<microseconds>(read_kernel_time(CLOCK_REALTIME));
}

std::optional<itimerval> find_setting(int number, const SystemCallArguments& arguments) {
  if (number == SYS_alarm) return itimerval{.it_value = {static_cast<unsigned>(arguments[0]), 0}};
  if (number != SYS_setitimer || static_cast<int>(arguments[0]) != ITIMER_REAL) return std::nullopt;
  return arguments[1] == 0 ? itimerval{} : *reinterpret_cast<const itimerval*>(arguments[1]);
}

WatchdogState compute_next_state(const itimerval& setting, WatchdogState state) {
  const auto [seconds, microsecond_count] = setting.it_value;
  if (timerisset(&setting.it_interval)) return WatchdogState::absent;
  if (!timerisset(&setting.it_value))
    return state == WatchdogState::absent ? state : WatchdogState::cancelled;
  const auto min_delay =
      std::max<microseconds>(kMinDelay, kMinDelayPerReplayTime * log_state.options.max_replay_time);
  return std::in_range<uint32_t>(seconds) && seconds * 1s >= min_delay && microsecond_count >= 0 &&
                 microseconds(microsecond_count) < 1s
             ? WatchdogState::armed
             : WatchdogState::absent;
}

}  // namespace

std::optional<long> try_run_watchdog_call(int number, const SystemCallArguments& arguments) {
  const std::optional<itimerval> setting = find_setting(number, arguments);
  if (!setting || get_real_process_id() != log_state.process_id) return std::nullopt;
  const WatchdogState state = compute_next_state(*setting, watchdog_state);
  const WatchdogState previous_state = watchdog_state.exchange(state);
  replayed_deadline = 0us;
  if (state == WatchdogState::absent || previous_state == WatchdogState::absent ||
      !is_recorded_thread || !is_log_active()) {
    return std::nullopt;
  }
  const microseconds delay = setting->it_value.tv_sec * 1s + setting->it_value.tv_usec * 1us;
  WatchdogRecord record;
  bool has_executed = false;
  const auto execute = [&] {
    has_executed = true;
    record.call_time = read_real_time();
    return number == SYS_alarm
               ? call_kernel(number, arguments[0])
               : call_kernel(number, ITIMER_REAL, &*setting, &record.previous_setting);
  };
  const long result =
      run_hint(number, delay.count(), "alarm or setitimer", {&record, sizeof record}, execute);
  if (number == SYS_setitimer && arguments[2] != 0)
    *reinterpret_cast<itimerval*>(arguments[2]) = record.previous_setting;
  // Its signal may be pending, which it would not be in a replay.
  if (previous_state == WatchdogState::armed && result == 0 &&
      !timerisset(&record.previous_setting.it_value)) {
    require_commit_checkpoint(FixedMessage("the program's alarm has expired"));
  }
  if (!has_executed && !log_state.is_detached) {
    call_kernel(SYS_setitimer, ITIMER_REAL, &*setting, nullptr);
    // The time between two jobs does not count.
    if (delay != 0us && !get_present_job().is_resuming)
      replayed_deadline = record.call_time + delay;
  }
  return result;
}

void restore_watchdog_deadline() {
  const microseconds deadline = replayed_deadline.exchange(0us);
  itimerval setting{};
  call_kernel(SYS_getitimer, ITIMER_REAL, &setting);
  if (deadline == 0us || !timerisset(&setting.it_value)) return;
  const microseconds delay = std::max(deadline - read_real_time(), 1us);
  setting.it_value = {delay / 1s, delay % 1s / 1us};
  call_kernel(SYS_setitimer, ITIMER_REAL, &setting, nullptr);
}

}  // namespace tidemark
