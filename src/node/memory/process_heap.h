// The heap of a node, which jemalloc manages. Its threads have separate arenas, so the membership
// thread never waits for the allocations of another. See journal/decisions/shared-pages.md.
//
// This module also defines every form of operator new and operator delete. A library in LD_PRELOAD,
// which is meant for the workers, may replace only some of them, and jemalloc's others would then
// receive its pointers.
#pragma once

#include <cstdint>

namespace tidemark {

// Returns the bytes of all live allocations, without free pages. It locks each arena in turn.
uint64_t measure_allocated_heap();

// Returns the heap's free pages to the kernel. Thread-safe, and other threads allocate meanwhile.
void trim_process_heap();

// Returns the pages that have been free for some seconds. One thread calls it periodically.
void release_idle_heap_pages();

}  // namespace tidemark
