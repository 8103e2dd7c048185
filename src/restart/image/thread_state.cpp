#include "restart/image/thread_state.h"

#include <asm/prctl.h>
#include <dlfcn.h>
#include <sys/prctl.h>
#include <sys/resource.h>

#include <algorithm>
#include <atomic>
#include <climits>

#include "restart/image/restorer.h"
#include "restart/system/raw_system_call.h"

namespace tidemark {
namespace {

constexpr int kIoPriorityOfThread = 1;
constexpr size_t kNodeCount = sizeof(ThreadState::memory_nodes) * CHAR_BIT;
constexpr int kRegisterSequences = 0;
constexpr int kUnregisterSequences = 1;
constexpr unsigned kMinAreaSize = 32;
constexpr unsigned kSignature = 0x53053053;

// The C library's rseq area. The size is 0 if it has none.
ptrdiff_t sequence_area_offset = 0;
unsigned sequence_area_size = 0;

uintptr_t get_thread_pointer() {
  uintptr_t thread_pointer = 0;
  call_kernel(SYS_arch_prctl, ARCH_GET_FS, &thread_pointer);
  return thread_pointer;
}

int* get_sequence_area() {
  return reinterpret_cast<int*>(get_thread_pointer() + sequence_area_offset);
}

long call_rseq(int flags) {
  if (sequence_area_size == 0) return -ENOSYS;
  return call_kernel(SYS_rseq, get_sequence_area(), std::max(sequence_area_size, kMinAreaSize),
                     flags, kSignature);
}

constinit std::atomic<bool> has_seen_foreign_area = false;

// The kernel refuses a second area with EINVAL.
void detect_foreign_sequence_area() {
  constexpr int kProcessorIndex = 1;
  if (sequence_area_size != 0 && get_sequence_area()[kProcessorIndex] >= 0) return;
  alignas(kMinAreaSize) std::array<char, kMinAreaSize> area{};
  const long result =
      call_kernel(SYS_rseq, area.data(), area.size(), kRegisterSequences, kSignature);
  if (result == 0)
    call_kernel(SYS_rseq, area.data(), area.size(), kUnregisterSequences, kSignature);
  if (result == -EINVAL) has_seen_foreign_area = true;
}

}  // namespace

bool has_foreign_sequence_area() {
  detect_foreign_sequence_area();
  return has_seen_foreign_area;
}

int read_own_original_id() {
  int* address = nullptr;
  call_kernel(SYS_prctl, PR_GET_TID_ADDRESS, &address);
  return address != nullptr ? *address : get_real_thread_id();
}

void locate_restartable_sequences() {
  // glibc defines these from version 2.35.
  const auto* offset = static_cast<ptrdiff_t*>(::dlsym(RTLD_DEFAULT, "__rseq_offset"));
  const auto* size = static_cast<unsigned*>(::dlsym(RTLD_DEFAULT, "__rseq_size"));
  ::dlerror();
  if (offset == nullptr || size == nullptr) return;
  sequence_area_offset = *offset;
  sequence_area_size = *size;
}

void ThreadState::save_state() {
  thread_pointer = get_thread_pointer();
  call_kernel(SYS_prctl, PR_GET_TID_ADDRESS, &exit_word);
  call_kernel(SYS_prctl, PR_GET_NAME, name.data());
  call_kernel(SYS_get_robust_list, 0, &robust_list, &robust_list_size);
  call_kernel(SYS_sched_getaffinity, 0, sizeof affinity, &affinity);
  call_kernel(SYS_arch_prctl, ARCH_GET_GS, &gs_base);
  is_cpuid_trapped = call_kernel(SYS_arch_prctl, ARCH_GET_CPUID) == 0;
  nice_value = NZERO - call_kernel(SYS_getpriority, PRIO_PROCESS, 0);
  scheduling_policy = call_kernel(SYS_sched_getscheduler, 0);
  call_kernel(SYS_sched_getparam, 0, &scheduling_parameters);
  io_priority = call_kernel(SYS_ioprio_get, kIoPriorityOfThread, 0);
  timer_slack_ns = call_kernel(SYS_prctl, PR_GET_TIMERSLACK);
  personality = call_kernel(SYS_personality, kQueryPersonality);
  if (call_kernel(SYS_get_mempolicy, &memory_policy, memory_nodes.data(), kNodeCount, 0, 0) != 0) {
    memory_policy = -1;
  }
  detect_foreign_sequence_area();
  // A thread that is starting has not registered yet, and fails if it then finds a registration.
  const long result = call_rseq(kRegisterSequences);
  if (result == 0) call_rseq(kUnregisterSequences);
  has_restartable_sequences = result == -EBUSY;
}

void ThreadState::restore_state() const {
  call_kernel(SYS_set_tid_address, exit_word);
  call_kernel(SYS_prctl, PR_SET_NAME, name.data());
  check_restore_step(call_kernel(SYS_set_robust_list, robust_list, robust_list_size),
                     "set_robust_list");
  call_kernel(SYS_arch_prctl, ARCH_SET_GS, gs_base);
  if (is_cpuid_trapped)
    check_restore_step(call_kernel(SYS_arch_prctl, ARCH_SET_CPUID, 0), "ARCH_SET_CPUID");
  // A priority that this host refuses keeps the node's value.
  call_kernel(SYS_sched_setscheduler, 0, scheduling_policy, &scheduling_parameters);
  call_kernel(SYS_setpriority, PRIO_PROCESS, 0, nice_value);
  call_kernel(SYS_ioprio_set, kIoPriorityOfThread, 0, io_priority);
  call_kernel(SYS_prctl, PR_SET_TIMERSLACK, timer_slack_ns);
  if (personality >= 0) call_kernel(SYS_personality, personality);
  call_kernel(SYS_set_mempolicy, memory_policy, memory_nodes.data(), kNodeCount + 1);
  // With a negative cpu_id, sched_getcpu() makes a system call.
  if (has_restartable_sequences && call_rseq(kRegisterSequences) != 0) get_sequence_area()[1] = -2;
}

void ThreadState::restore_affinity(int thread_id) const {
  if (call_kernel(SYS_sched_setaffinity, thread_id, sizeof affinity, &affinity) == 0) return;
  std::array<uint8_t, sizeof affinity> all_processors{};
  all_processors.fill(0xff);
  call_kernel(SYS_sched_setaffinity, thread_id, all_processors.size(), all_processors.data());
}

void unregister_restartable_sequences() { call_rseq(kUnregisterSequences); }

}  // namespace tidemark
