// Forks a waiting process with ptrace, and steps through the system calls of the copy. It requires
// x86-64. One thread makes all calls, and no other thread may wait for the process meanwhile.
#pragma once

#include <sys/types.h>
#include <sys/user.h>

#include <cstdint>
#include <optional>
#include <string>

namespace tidemark {

// A tracee in a stop. This class never reaps it.
class Tracee {
 public:
  explicit Tracee(pid_t process_id) : process_id_(process_id) {}

  pid_t get_process_id() const { return process_id_; }
  // Returns the stop's signal with its event in the next byte, or nothing if the process has ended.
  std::optional<int> wait_for_stop();
  // After an end by a signal, returns its number. Otherwise returns 0.
  int get_fatal_signal() const { return fatal_signal_; }
  // Continues to the next entry or exit of a system call, and delivers the signals that precede
  // it. Returns false if the process has ended, or at a fault or a breakpoint.
  bool run_to_call_stop(user_regs_struct& registers);
  bool set_registers(const user_regs_struct& registers) const;
  bool read_memory(uint64_t address, void* data, size_t size) const;
  bool write_memory(uint64_t address, const void* data, size_t size) const;

 private:
  pid_t process_id_;
  int fatal_signal_ = 0;
};

// Holds a single-threaded process that waits for a child, until the destructor lets it wait again.
class SuspendedWaiter {
 public:
  // Throws std::runtime_error if the process cannot be traced.
  explicit SuspendedWaiter(pid_t process_id);
  SuspendedWaiter(const SuspendedWaiter&) = delete;
  ~SuspendedWaiter();

  // It is false if the process was not in such a wait, as while it handles a signal.
  bool is_waiting() const { return is_waiting_; }
  // Returns a stopped copy, whose next instruction repeats the wait. It sends no SIGCHLD, so the
  // original never notices it. Throws std::runtime_error.
  Tracee create_copy();
  void destroy_copy(Tracee& copy);

 private:
  // Returns the result of a call in the process. Its other arguments are zero.
  long inject_call(long number, uint64_t first_argument = 0, uint64_t third_argument = 0);

  Tracee tracee_;
  bool is_waiting_ = false;
  // A signal whose delivery was the first stop.
  int intercepted_signal_ = 0;
  user_regs_struct wait_registers_{};
  uint64_t signal_mask_ = 0;
};

}  // namespace tidemark
