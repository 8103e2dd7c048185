// The library's side of tidemark/argument_copies.h.
#pragma once

namespace tidemark {

// Precedes each call that commits or acquires writes. Ends the job if any thread has a temporary
// copy of shared memory: one thread synchronizes for all, as in an OpenMP `single` construct.
void check_argument_copies(const char* function);

}  // namespace tidemark
