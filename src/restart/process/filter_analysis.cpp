#include "restart/process/filter_analysis.h"

#include <linux/audit.h>
#include <linux/seccomp.h>
#include <sys/syscall.h>

#include <cstddef>
#include <cstdint>
#include <set>
#include <utility>

namespace tidemark {
namespace {

// The C library falls back from clone3() to clone().
constexpr int kRestartCalls[] = {
    SYS_clone,  SYS_memfd_create, SYS_ftruncate,    SYS_fallocate,     SYS_mmap,
    SYS_munmap, SYS_mprotect,     SYS_madvise,      SYS_openat,        SYS_close,
    SYS_fcntl,  SYS_dup3,         SYS_read,         SYS_write,         SYS_lseek,
    SYS_futex,  SYS_sendmsg,      SYS_recvmsg,      SYS_rt_sigaction,  SYS_rt_sigprocmask,
    SYS_tgkill, SYS_gettid,       SYS_timer_create, SYS_timer_settime, SYS_set_robust_list};

// The accumulator, or nothing if it depends on the call's arguments.
using Value = std::optional<uint32_t>;

Value load_value(const sock_filter& instruction, int number) {
  if (instruction.code != (BPF_LD | BPF_W | BPF_ABS)) return std::nullopt;
  if (instruction.k == offsetof(seccomp_data, nr)) return number;
  return instruction.k == offsetof(seccomp_data, arch) ? Value(AUDIT_ARCH_X86_64) : std::nullopt;
}

std::optional<bool> evaluate_condition(const sock_filter& jump, Value value) {
  if (!value || BPF_SRC(jump.code) != BPF_K) return std::nullopt;
  switch (BPF_OP(jump.code)) {
    case BPF_JEQ:
      return *value == jump.k;
    case BPF_JGT:
      return *value > jump.k;
    case BPF_JGE:
      return *value >= jump.k;
    default:
      return (*value & jump.k) != 0;
  }
}

bool is_allowing_return(const sock_filter& instruction) {
  const uint32_t action = instruction.k & SECCOMP_RET_ACTION_FULL;
  return BPF_RVAL(instruction.code) == BPF_K &&
         (action == SECCOMP_RET_ALLOW || action == SECCOMP_RET_LOG);
}

// Jumps only go forward, so each pair of an index and a value is visited once.
bool may_deny_call(std::span<const sock_filter> code, int number) {
  std::set<std::pair<size_t, Value>> states{{0, std::nullopt}};
  while (!states.empty()) {
    const auto [index, value] = states.extract(states.begin()).value();
    const sock_filter& instruction = code[index];
    const unsigned instruction_class = BPF_CLASS(instruction.code);
    if (instruction_class == BPF_RET) {
      if (!is_allowing_return(instruction)) return true;
    } else if (instruction_class != BPF_JMP) {
      states.emplace(index + 1, load_value(instruction, number));
    } else if (BPF_OP(instruction.code) == BPF_JA) {
      states.emplace(index + 1 + instruction.k, value);
    } else {
      const std::optional<bool> condition = evaluate_condition(instruction, value);
      if (condition.value_or(true)) states.emplace(index + 1 + instruction.jt, value);
      if (!condition.value_or(false)) states.emplace(index + 1 + instruction.jf, value);
    }
  }
  return false;
}

}  // namespace

std::optional<int> find_denied_restart_call(std::span<const sock_filter> code) {
  for (const int number : kRestartCalls) {
    if (may_deny_call(code, number)) return number;
  }
  return std::nullopt;
}

}  // namespace tidemark
