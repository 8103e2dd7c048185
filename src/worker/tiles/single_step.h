// Describes the instruction behind a page fault, and executes it alone, so that the next access to
// the same page can fault too. Other processors than x86-64 support neither.
#pragma once

#include <ucontext.h>

#include <cstddef>
#include <cstdint>

namespace tidemark {

// Returns how many consecutive bytes the x86-64 instruction at `code` is known to access. That is
// the vector size for a packed load or floating-point operation, 0 with a mask, and otherwise 1.
size_t measure_access(const uint8_t* code);
// The same for the instruction that has faulted in `context`, or 0 on another processor.
size_t measure_faulting_access(const ucontext_t& context);

using StepHandler = void (*)(ucontext_t& context);
// Handles SIGTRAP, unless the process has a debugger. `handler` runs in a signal handler after
// each requested step. Call it once.
void install_step_handler(StepHandler handler);
bool can_request_step(const ucontext_t& context);
// Makes the thread trap after its next instruction. Requires can_request_step().
void request_step(ucontext_t& context);

}  // namespace tidemark
