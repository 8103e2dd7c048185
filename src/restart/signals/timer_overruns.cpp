#include "restart/signals/timer_overruns.h"

#include "restart/log/unrestorable_state.h"
#include "restart/system/proc_files.h"

namespace tidemark {
namespace {

bool has_timer(uint64_t slot, int timer_id) {
  return slot != 0 && static_cast<int>(slot >> 32) == timer_id;
}

}  // namespace

void TimerOverruns::read_kernel_counts() {
  for_each_line("/proc/self/timers", [&](std::string_view line) {
    if (take_word(line) != "ID:") return;
    const int timer_id = parse_integer<int>(take_word(line));
    set_count(timer_id, static_cast<int>(call_kernel(SYS_timer_getoverrun, timer_id)));
  });
}

void TimerOverruns::record_delivery(const siginfo_t& info) {
  if (info.si_code == SI_TIMER) set_count(info.si_timerid, info.si_overrun);
}

void TimerOverruns::set_count(int timer_id, int count) {
  for (std::atomic<uint64_t>& slot : slots_) {
    if (uint64_t value = slot; has_timer(value, timer_id)) slot.compare_exchange_strong(value, 0);
  }
  if (count <= 0) return;
  const uint64_t value = static_cast<uint64_t>(timer_id) << 32 | static_cast<uint32_t>(count);
  for (std::atomic<uint64_t>& slot : slots_) {
    if (uint64_t free_value = 0; slot.compare_exchange_strong(free_value, value)) return;
  }
  unrestorable_state.record_reason(
      FixedMessage("more than {} timers of the program have overruns", slots_.size()));
}

int TimerOverruns::get_count(int timer_id) const {
  for (const uint64_t slot : slots_) {
    if (has_timer(slot, timer_id)) return static_cast<int>(slot & UINT32_MAX);
  }
  return 0;
}

}  // namespace tidemark
