#include "restart/signals/signal_stacks.h"

#include "restart/log/log_state.h"
#include "restart/signals/interface.h"
#include "restart/system/raw_system_call.h"

namespace tidemark {
namespace {

constexpr size_t kSubstituteSize = size_t{256} << 10;
// The kernel's MINSIGSTKSZ and SS_AUTODISARM.
constexpr size_t kMinStackSize = 2048;
constexpr int kAutoDisarmFlag = INT32_MIN;

struct Substitution {
  void* memory = nullptr;
  stack_t application_stack{};
};

constinit thread_local Substitution substitution [[gnu::tls_model("initial-exec")]];

bool is_on_signal_stack(const ucontext_t& context) {
  return context.uc_mcontext.gregs[REG_RSP] - reinterpret_cast<uintptr_t>(context.uc_stack.ss_sp) <
         context.uc_stack.ss_size;
}

bool is_substituted(const stack_t& stack) {
  return stack.ss_size != 0 && stack.ss_sp == substitution.memory;
}

// After vfork(), a child must not change its parent's variables.
bool may_change_substitution() { return get_real_process_id() == log_state.process_id; }

}  // namespace

void enlarge_signal_stack(void* untyped_context) {
  auto& context = *static_cast<ucontext_t*>(untyped_context);
  stack_t& stack = context.uc_stack;
  if (stack.ss_size == 0 || stack.ss_size >= kSubstituteSize || is_on_signal_stack(context) ||
      !may_change_substitution()) {
    return;
  }
  if (substitution.memory == nullptr) substitution.memory = map_library_memory(kSubstituteSize);
  if (substitution.memory == nullptr) return;
  substitution.application_stack = stack;
  stack.ss_sp = substitution.memory;
  stack.ss_size = kSubstituteSize;
}

long change_signal_stack(const stack_t* stack, stack_t* old_stack, ucontext_t& context) {
  const bool is_on_stack = is_on_signal_stack(context);
  stack_t previous_stack =
      is_substituted(context.uc_stack) ? substitution.application_stack : context.uc_stack;
  previous_stack.ss_flags =
      (previous_stack.ss_flags & kAutoDisarmFlag) | (previous_stack.ss_size == 0 ? SS_DISABLE
                                                     : is_on_stack               ? SS_ONSTACK
                                                                                 : 0);
  if (stack != nullptr) {
    const int mode = stack->ss_flags & ~kAutoDisarmFlag;
    if (is_on_stack) return -EPERM;
    if (mode != 0 && mode != SS_ONSTACK && mode != SS_DISABLE) return -EINVAL;
    if (mode != SS_DISABLE && stack->ss_size < kMinStackSize) return -ENOMEM;
    context.uc_stack = mode == SS_DISABLE ? stack_t{.ss_flags = SS_DISABLE} : *stack;
  }
  if (old_stack != nullptr) *old_stack = previous_stack;
  enlarge_signal_stack(&context);
  // Runtimes disable a thread's stack when it ends. With SS_AUTODISARM, a handler may be using it.
  const uintptr_t distance =
      context.uc_mcontext.gregs[REG_RSP] - reinterpret_cast<uintptr_t>(substitution.memory);
  if (stack != nullptr && substitution.memory != nullptr && !is_substituted(context.uc_stack) &&
      distance >= kSubstituteSize && may_change_substitution()) {
    call_kernel(SYS_munmap, std::exchange(substitution.memory, nullptr), kSubstituteSize);
  }
  return 0;
}

}  // namespace tidemark
