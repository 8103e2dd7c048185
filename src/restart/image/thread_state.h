// What the kernel keeps of one thread. The thread's signal frame has the rest: its registers,
// floating-point state, signal mask and alternate stack.
#pragma once

#include <sched.h>

#include <array>
#include <cstddef>
#include <cstdint>

namespace tidemark {

// The argument with which personality() changes nothing.
constexpr unsigned long kQueryPersonality = 0xffffffff;

// Its functions act on the calling thread, and are async-signal-safe.
struct ThreadState {
  uintptr_t thread_pointer;
  int* exit_word;
  void* robust_list;
  size_t robust_list_size;
  bool has_restartable_sequences;
  std::array<char, 16> name;
  cpu_set_t affinity;
  uintptr_t gs_base;
  // See ARCH_SET_CPUID.
  bool is_cpuid_trapped = false;
  long nice_value;
  long scheduling_policy;
  sched_param scheduling_parameters;
  long io_priority;
  long timer_slack_ns;
  long personality;
  int memory_policy;
  std::array<unsigned long, 16> memory_nodes;

  void save_state();
  // The thread pointer is already set.
  void restore_state() const;
  // Any thread may call it. If this machine allows none of the saved processors, allows all.
  void restore_affinity(int thread_id) const;
};

// The identifier that the C library has for the calling thread, which a restore keeps.
int read_own_original_id();

// Precedes the following functions of this header. Calls malloc().
void locate_restartable_sequences();

// The kernel writes to the calling thread's rseq area, so that must be unregistered before it is
// unmapped.
void unregister_restartable_sequences();

// Whether the calling thread, or one that save_state() has seen, has registered another rseq area
// than the C library's, as some allocators do. No restore registers that again.
bool has_foreign_sequence_area();

}  // namespace tidemark
