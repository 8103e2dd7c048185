// System calls that bypass the C library. The call filter matches only that library's text, so it
// never traps them. They use neither errno nor thread-local storage, and are async-signal-safe.
#pragma once

#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstddef>
#include <type_traits>

namespace tidemark {

using SystemCallArguments = std::array<long, 6>;

// Returns the result, or the negated error number.
inline long invoke_system_call(long number, const SystemCallArguments& arguments) {
#if defined(__x86_64__)
  const auto [first, second, third, fourth, fifth, sixth] = arguments;
  register long r10 asm("r10") = fourth;
  register long r8 asm("r8") = fifth;
  register long r9 asm("r9") = sixth;
  asm volatile("syscall"
               : "+a"(number)
               : "D"(first), "S"(second), "d"(third), "r"(r10), "r"(r8), "r"(r9)
               : "rcx", "r11", "memory");
  return number;
#else
  const long result = ::syscall(number, arguments[0], arguments[1], arguments[2], arguments[3],
                                arguments[4], arguments[5]);
  return result == -1 ? -errno : result;
#endif
}

template <class Value>
long to_system_call_argument(Value value) {
  if constexpr (std::is_pointer_v<Value> || std::is_null_pointer_v<Value>) {
    return reinterpret_cast<long>(value);
  } else {
    return static_cast<long>(value);
  }
}

// invoke_system_call() with integers and pointers: call_kernel(SYS_close, descriptor).
template <class... Arguments>
long call_kernel(long number, Arguments... arguments) {
  return invoke_system_call(number, {to_system_call_argument(arguments)...});
}

// The kernel's identifiers, which change at a restore.
inline int get_real_process_id() { return static_cast<int>(call_kernel(SYS_getpid)); }
inline int get_real_thread_id() { return static_cast<int>(call_kernel(SYS_gettid)); }

// The argument of SYS_rt_sigaction.
struct KernelSignalAction {
  unsigned long handler = 0;
  unsigned long flags = 0;
  unsigned long restorer = 0;
  unsigned long mask = 0;
};

// The bit of `signal` in the kernel's 64-bit signal sets.
constexpr unsigned long to_signal_bit(int signal) { return 1UL << (signal - 1); }

}  // namespace tidemark
