// Observes the invalid floating-point operations of all threads, which reveal a use of poison. The
// flag FE_INVALID does not suffice: each thread has its own, NumPy clears it, and correct programs
// raise it too.
#pragma once

#include <ucontext.h>

#include <cstddef>
#include <optional>

namespace tidemark {

struct InvalidOperation {
  enum class Kind {
    // No operand is poison. The thread continues as without the trap, and later operations trap
    // too.
    unrelated,
    poisoned,
    // The operands are unknown, or later operations cannot trap.
    unchecked,
    // An x87 instruction has no result, and cannot be repeated. The handler must not return.
    incomplete,
  };

  Kind kind = Kind::unchecked;
  // See find_poison_location().
  std::optional<size_t> location;
};

// Makes the invalid operations of each existing or later thread trap, on x86-64, and then call
// `handler` in a signal handler. The program gets the signal if it traps these operations itself.
// Call it once, outside any DefaultFloatEnvironment, after clearing FE_INVALID. The handler of
// single steps must call extend_invalid_operation_trap().
void trap_invalid_operations(void (*handler)(const InvalidOperation& operation));
// Extends that to the thread that a signal has interrupted in `context`. It may have blocked
// SIGFPE, or reset its floating-point environment. A flag that it has raised meanwhile is reported
// as unchecked.
void extend_invalid_operation_trap(ucontext_t& context);
// Whether the calling thread has FE_INVALID, and no examined operation explains that.
bool has_untrapped_invalid_operation();

}  // namespace tidemark
