// The wrappers of each interface between compilers and OpenMP runtimes.
#pragma once

#include "restart/openmp/runtime_functions.h"

namespace tidemark {

// GOMP_*, which GCC calls. LLVM's runtime has these functions too.
void add_gnu_wrappers(RuntimeWrappers& wrappers);
// __kmpc_*, which Clang calls.
void add_llvm_wrappers(RuntimeWrappers& wrappers);
// The synchronization of the C library, the C++ runtime and libatomic.
void add_library_wrappers(RuntimeWrappers& wrappers);

}  // namespace tidemark
