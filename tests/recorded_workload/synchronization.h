// Synchronization.
#pragma once

#include "objects.h"

template <class Call>
int call_on_any_thread(Call call) {
  if (!get_option("other_thread") || draw_random(3) != 0) return call();
  int status;
  std::thread([&] { status = call(); }).join();
  return status;
}
// Precedes a commit. A restartable rank continues at (next_step, next_operation) if the commit
// survives.
void begin_commit(const char* kind, long lock_index, bool has_writes, u64 next_step,
                  u64 next_operation) {
  if (has_writes && get_option("racy")) beacons[rank * 3] = 1 + ++state.beacon % 199;
  record_event(0, "commit %s %ld %d %lu", kind, lock_index, has_writes, state.beacon);
  if (!get_option("restartable") || !has_writes) return;
  RankState next = state;
  if (next_step != state.step) next.publication_count = 0;
  next.step = next_step;
  next.operation = next_operation;
  *saved_state = next;
}
bool acquire_lock(long index, u64 lock_id, long timeout_ms = TDM_NO_TIMEOUT) {
  const u64 start = read_real_clock();
  record_note(start, "request %ld", index);
  const int status = get_option("defect") == 2 && index == 0 ? tdm_acquire_lock(777000 + rank)
                     : timeout_ms < 0
                         ? call_on_any_thread([&] { return tdm_acquire_lock(lock_id); })
                         : tdm_try_acquire_lock(lock_id, timeout_ms);
  check_status(status, "acquire");
  record_event(start, "acquire %ld %ld %d", index, timeout_ms, status);
  return status != TDM_TIMED_OUT;
}
void release_lock(long index, u64 lock_id, bool has_writes, u64 next_operation) {
  begin_commit("release", index, has_writes, state.step, next_operation);
  const u64 start = read_real_clock();
  if (get_option("defect") == 2 && index == 0) lock_id = 777000 + rank;
  check_status(call_on_any_thread([&] { return tdm_release_lock(lock_id); }), "release");
  record_event(start, "released %ld", index);
}
void contribute_values() {
  if (!get_option("reductions")) return;
  const unsigned slot = draw_random(4) == 0 ? 1023 : draw_random(3), operation = draw_random(3);
  const double special[] = {INFINITY, -INFINITY, NAN, -0.0, 0.0, 5e-324, 1.7e308, -1.7e308};
  const double value = draw_random(25) == 0 ? special[draw_random(8)]
                                            : std::ldexp((double)draw_random(1ul << 53) - 4.5e15,
                                                         (int)draw_random(120) - 90);
  check_status(call_on_any_thread(
                   [&] { return tdm_contribute_value(slot, (tdm_reduction)operation, value); }),
               "contribute_value");
  record_event(0, "contribute %u %u %a", slot, operation, value);
}
void write_output(size_t index, u64 version) {
  char line[100];
  const bool is_file = draw_random(2);
  record_event(0, "output %d %zu %lu", is_file, index, version);
  int size =
      snprintf(line, sizeof line, "OUT %d %lx %zu %lu\n", rank, state.event_hash, index, version);
  if (is_file && get_option("equal_appends")) size = snprintf(line, sizeof line, "EQUAL\n");
  if (write(is_file ? append_descriptor : 1, line, size) != size) check_status(-99, "write");
  record_event(0, "output_done");
}
size_t draw_object() {
  return (long)draw_random(100) < get_option("hot_percent")
             ? std::min(draw_random(5), draw_random(5))
             : draw_random(lock_count);
}
void read_beacon() {
  const int writer = draw_random(rank_count);
  const u64 start = read_real_clock();
  record_note(start, "beacon %d %d", writer, ((volatile u8*)beacons)[writer * 3]);
}
void run_transaction(std::vector<size_t> indices, bool may_time_out) {
  std::sort(indices.begin(), indices.end());
  indices.erase(std::unique(indices.begin(), indices.end()), indices.end());
  const bool is_write = draw_random(4) != 0;
  if (is_write && draw_random(2)) publish_data();
  if (is_write && get_option("racy") && draw_random(4) == 0) beacons[rank * 3] = kUncommittedByte;
  std::vector<size_t> held;
  for (size_t index : indices) {
    const long timeouts[] = {0, 0, 1, 3, 20};
    const long timeout =
        may_time_out && get_option("timed") && draw_random(4) == 0 ? timeouts[draw_random(5)] : -1;
    if (acquire_lock(index, objects[index].lock_id, timeout)) held.push_back(index);
  }
  bool has_writes = is_write;
  if (held.empty() && is_write) {
    acquire_lock(indices[0], objects[indices[0]].lock_id);
    held.push_back(indices[0]);
  }
  for (size_t index : held) {
    u64 version = read_object(index);
    if (is_write && draw_random(8) != 0) write_object(index, ++version);
    if (get_option("output") && draw_random(12) == 0) write_output(index, version);
  }
  if (is_write && draw_random(6) == 0) contribute_values();
  if (draw_random(30) == 0) usleep(draw_random(3000));
  while (!held.empty()) {
    const size_t position = draw_random(held.size()), index = held[position];
    held.erase(held.begin() + position);
    release_lock(index, objects[index].lock_id, has_writes, state.operation + 1);
    // An outer section continues after the inner release.
    has_writes = !held.empty() && draw_random(3) == 0;
    if (has_writes) write_object(held[0], read_object(held[0]) + 1);
  }
}
constexpr long kConditionLockIndex = -1;
constexpr u64 kConditionLockId = 1ul << 33;
template <class Predicate>
void wait_until(u64 condition_id, Predicate is_satisfied) {
  acquire_lock(kConditionLockIndex, kConditionLockId);
  for (int attempt = 0; !is_satisfied(); ++attempt) {
    const long timeout =
        attempt < 2 && draw_random(3) == 0 ? (long)draw_random(4) : long{TDM_NO_TIMEOUT};
    begin_commit("wait", kConditionLockIndex, false, state.step, state.operation);
    const u64 start = read_real_clock();
    const int status = call_on_any_thread(
        [&] { return tdm_wait_condition(condition_id, kConditionLockId, timeout); });
    check_status(status, "wait_condition");
    record_event(start, "woken %lu %ld %d", condition_id, timeout, status);
  }
}
void signal_condition(u64 condition_id, bool is_broadcast) {
  check_status(
      is_broadcast ? tdm_broadcast_condition(condition_id) : tdm_signal_condition(condition_id),
      "signal");
  record_event(0, "signal %lu %d", condition_id, is_broadcast);
}
// Part 0 and 1 take and return a semaphore with 2 units. Part 2 passes a turn through all ranks.
void run_condition_part(int part) {
  const bool is_signal_inside = get_option("restartable") || draw_random(2);
  if (part == 0) {
    wait_until(0, [] { return coordination->semaphore_user_count < 2; });
    record_event(0, "semaphore %lu", ++coordination->semaphore_user_count);
  } else if (part == 1) {
    acquire_lock(kConditionLockIndex, kConditionLockId);
    record_event(0, "semaphore %lu", --coordination->semaphore_user_count);
  } else {
    wait_until(~u64{0},
               [] { return coordination->turn % rank_count == (rank + state.step) % rank_count; });
    record_event(0, "turn %lu", coordination->turn++);
  }
  if (part != 0 && is_signal_inside) signal_condition(part == 1 ? 0 : ~u64{0}, part == 2);
  release_lock(kConditionLockIndex, kConditionLockId, true, state.operation + 1);
  if (part != 0 && !is_signal_inside) signal_condition(part == 1 ? 0 : ~u64{0}, part == 2);
}
