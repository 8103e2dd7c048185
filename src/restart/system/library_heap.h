// The heap behind libtidemark's operator new. The library allocates differently in a replay, which
// must not change the addresses that the program gets from malloc(). Thread-safe.
#pragma once

#include <cstddef>

namespace tidemark {

// Returns null if no memory is available. `alignment` is a power of two.
void* allocate_library_block(size_t size, size_t alignment);
void free_library_block(void* address);

// While the heap is locked it is consistent, and every allocation waits.
void lock_library_heap();
void unlock_library_heap();

// Whether the calling thread holds that lock, or waits for it. Async-signal-safe.
bool is_inside_library_heap();
// For a signal handler that has interrupted the heap: unlock_library_heap() unblocks `mask`.
void unblock_signals_after_allocation(unsigned long mask);

}  // namespace tidemark
