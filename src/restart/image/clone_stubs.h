// clone() cannot run inside a signal handler, because the child continues on another stack or on
// the same one. So the handler returns to a stub that makes the call and jumps back to its site.
#pragma once

#include <cstdint>

namespace tidemark {

// The stub for the system call `number`, which returns to `site`. If `is_thread`, it repeats the
// call until the new thread's identifier is not reserved. Async-signal-safe.
uintptr_t get_clone_stub(long number, bool is_thread, uintptr_t site);
// A thread must not be suspended there: a restore would change the identifier that it is testing.
bool is_clone_stub_address(uintptr_t address);

// The C library identifies a restored thread by its first identifier, also as a mutex's owner.
void reserve_thread_id(int thread_id);

}  // namespace tidemark
