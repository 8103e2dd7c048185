// The C library holds pointers into the vDSO, whose layout differs between kernels. An image has
// the old vDSO as ordinary memory, and a restore turns each of its functions into a system call.
#pragma once

#include <cstdint>

namespace tidemark {

// Calls malloc().
void locate_vdso_functions();

// Whether the instruction at `address` may depend on the kernel's data. Async-signal-safe.
bool is_kernel_vdso_address(uintptr_t address);

// For a restored process.
void replace_vdso_functions();

// Makes the function for `system_call` jump to `target`, until the next restore. Returns false if
// the kernel does not let the vDSO be changed.
[[nodiscard]] bool redirect_vdso_function(long system_call, const void* target);

}  // namespace tidemark
