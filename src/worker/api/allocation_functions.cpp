// Directs libtidemark's allocations, and those of its private copy of the C++ library, to the
// library heap. The version script keeps these definitions from the program. The array and nothrow
// forms call them.
#include <pthread.h>

#include <new>

#include "restart/system/library_heap.h"

#if TIDEMARK_HAS_RESTART

namespace {

// A child of fork() must not inherit the lock from another thread.
[[gnu::constructor]] void protect_heap_from_fork() {
  ::pthread_atfork(tidemark::lock_library_heap, tidemark::unlock_library_heap,
                   tidemark::unlock_library_heap);
}

}  // namespace

void* operator new(size_t size, std::align_val_t alignment) {
  void* const address = tidemark::allocate_library_block(size, static_cast<size_t>(alignment));
  if (address == nullptr) throw std::bad_alloc();
  return address;
}

void* operator new(size_t size) {
  return operator new (size, std::align_val_t{__STDCPP_DEFAULT_NEW_ALIGNMENT__});
}

void operator delete(void* address) noexcept { tidemark::free_library_block(address); }
void operator delete(void* address, size_t) noexcept { operator delete(address); }
void operator delete(void* address, std::align_val_t) noexcept { operator delete(address); }
void operator delete(void* address, size_t, std::align_val_t) noexcept { operator delete(address); }

#endif
