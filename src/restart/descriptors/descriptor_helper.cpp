#include "restart/descriptors/descriptor_helper.h"

#include <sched.h>
#include <sys/wait.h>

#include "restart/system/raw_system_call.h"

namespace tidemark {
namespace {

struct HelperTask {
  const std::function<long()>& function;
  // A helper that is killed leaves this value.
  long result = -EINTR;
};

void run_helper_task(HelperTask* task) {
  task->result = task->function();
  call_kernel(SYS_exit, 0);
}

}  // namespace

long run_with_copied_descriptors(const std::function<long()>& function) {
  HelperTask task{function};
  // No handler of the program may run in the helper.
  const unsigned long signals = ~0UL;
  unsigned long old_signals = 0;
  call_kernel(SYS_rt_sigprocmask, SIG_SETMASK, &signals, &old_signals, sizeof signals);
  long process_id = SYS_clone;
  // The helper starts below the red zone. It has no exit signal, so the program's waits miss it.
  asm volatile(
      "syscall\n"
      "test %%rax, %%rax\n"
      "jnz 1f\n"
      "sub $128, %%rsp\n"
      "and $-16, %%rsp\n"
      "mov %%rdx, %%rdi\n"
      "call *%%rbx\n"
      "1:"
      : "+a"(process_id)
      : "D"(long{CLONE_VM | CLONE_VFORK | CLONE_UNTRACED}), "S"(0L), "d"(&task),
        "b"(&run_helper_task)
      : "rcx", "r11", "memory");
  if (process_id > 0) call_kernel(SYS_wait4, process_id, nullptr, __WCLONE, nullptr);
  call_kernel(SYS_rt_sigprocmask, SIG_SETMASK, &old_signals, nullptr, sizeof old_signals);
  return process_id > 0 ? task.result : process_id;
}

}  // namespace tidemark
