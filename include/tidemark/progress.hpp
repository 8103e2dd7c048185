// Exactly-once execution for TDM_RESTARTABLE programs. See docs/guide/restartable.md.
#pragma once

#include <cstdint>
#include <mutex>
#include <string>
#include <tidemark/tidemark.hpp>
#include <utility>

namespace tidemark {

// A rank's position in its program, kept in shared memory: a step, and a phase within it. The
// position advances in the same commit as the writes of the phase, so a restarted rank skips
// exactly the phases whose writes survived.
//
// Each step numbers its phases in ascending order; gaps are allowed. All writes to shared memory
// belong inside an action. An action does not synchronize, and passes results to later phases only
// through shared memory. The library refuses a commit that the position does not describe.
class Progress {
 public:
  // `name` is a region name. Consecutive loops use one Progress each, with distinct names.
  // After a resume with another number of workers, it starts where all earlier ranks were.
  explicit Progress(const Worker& /*worker*/, const std::string& name = "tidemark.progress")
      : position_(map_position(name)) {}
  Progress(const Progress&) = delete;
  Progress& operator=(const Progress&) = delete;

  // The number of steps that this rank has finished, including before restarts.
  uint64_t get_step() const { return position_.step; }

  // Runs `action` unless the phase is complete. The next release or barrier commits it.
  template <class Action>
  void run_phase(uint32_t phase, Action&& action) {
    if (!begin_phase(phase)) return;
    run_action(std::forward<Action>(action));
    detail::check_status(tdm_end_phase(&position_));
  }

  // Runs `action` under `lock`, a Lock or MultiLock, and commits, unless the phase is complete.
  template <class Lockable, class Action>
  void run_locked_phase(uint32_t phase, Lockable&& lock, Action&& action) {
    if (!begin_phase(phase)) return;
    run_phase_part([&] { lock.lock(); });
    run_action(std::forward<Action>(action));
    lock.unlock();
  }

  // A barrier inside a step, which a restarted rank does not repeat.
  void run_barrier_phase(uint32_t phase) {
    if (begin_phase(phase)) wait_barrier();
  }

  // The first half of a split barrier. Phases without locks may follow until complete_barrier().
  void run_arrival_phase(uint32_t phase) {
    if (begin_phase(phase)) detail::check_status(tdm_begin_split_barrier());
  }

  // The second half, unless the rank has restarted since its arrival and so has passed the barrier.
  void complete_barrier() {
    detail::check_can_synchronize("Progress::complete_barrier");
    detail::check_status(tdm_end_split_barrier());
  }

  // Ends the step with a barrier.
  void finish_step() {
    advance_step();
    wait_barrier();
  }

  // Ends the step without synchronization. The next release or barrier commits it.
  void advance_step() {
    detail::check_can_synchronize("Progress::advance_step");
    detail::check_status(tdm_advance_step(&position_));
  }

 private:
  static tdm_position& map_position(const std::string& name) {
    tdm_position* position = nullptr;
    detail::check_status(tdm_map_position(name.c_str(), &position));
    return *position;
  }

  // Returns whether `phase` has still to run.
  bool begin_phase(uint32_t phase) {
    detail::check_can_synchronize("Progress");
    int should_run = 0;
    detail::check_status(tdm_begin_phase(&position_, phase, &should_run));
    return should_run != 0;
  }

  // The position already counts the phase as complete, so an exception must prevent all commits.
  template <class Part>
  static void run_phase_part(const Part& part) {
    try {
      part();
    } catch (...) {
      detail::has_incomplete_writes = true;
      throw;
    }
  }

  template <class Action>
  static void run_action(Action&& action) {
    detail::is_phase_running = true;
    run_phase_part([&] { std::forward<Action>(action)(); });
    detail::is_phase_running = false;
  }

  tdm_position& position_;
};

}  // namespace tidemark
