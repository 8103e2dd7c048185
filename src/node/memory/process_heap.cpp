#include "node/memory/process_heap.h"

#include <dlfcn.h>
#include <fmt/format.h>
#include <jemalloc/jemalloc.h>

#include <algorithm>
#include <new>

namespace tidemark {
namespace {

void control_arenas([[maybe_unused]] const char* operation) {
#ifndef TIDEMARK_SANITIZER_HEAP
  const std::string name = fmt::format("arena.{}.{}", MALLCTL_ARENAS_ALL, operation);
  ::mallctl(name.c_str(), nullptr, nullptr, nullptr, 0);
#endif
}

#ifndef TIDEMARK_SANITIZER_HEAP
const void* find_defining_library(const char* symbol_name) {
  Dl_info information{};
  ::dladdr(::dlsym(RTLD_DEFAULT, symbol_name), &information);
  return information.dli_fbase;
}

// Only malloc has jemalloc's fast path. This is false until it is initialized, which is safe.
const bool kIsMallocUsable = find_defining_library("malloc") == find_defining_library("mallocx");

int get_flags(std::align_val_t alignment) { return MALLOCX_ALIGN(static_cast<size_t>(alignment)); }

void* try_allocate(size_t size, int flags = 0) {
  // NOLINTNEXTLINE(cppcoreguidelines-no-malloc)
  if (kIsMallocUsable && flags == 0) return std::malloc(size);
  return ::mallocx(std::max<size_t>(size, 1), flags);
}

void* allocate_or_throw(size_t size, int flags = 0) {
  void* address = try_allocate(size, flags);
  if (address == nullptr) throw std::bad_alloc();
  return address;
}

void deallocate_block(void* address) {
  if (address != nullptr) ::dallocx(address, 0);
}

void deallocate_block(void* address, size_t size) {
  if (address != nullptr) ::sdallocx(address, std::max<size_t>(size, 1), 0);
}
#endif

}  // namespace

uint64_t measure_allocated_heap() {
  size_t allocated_bytes = 0;
#ifndef TIDEMARK_SANITIZER_HEAP
  // A write to "epoch" refreshes the statistics.
  uint64_t epoch = 1;
  ::mallctl("epoch", nullptr, nullptr, &epoch, sizeof(epoch));
  size_t value_size = sizeof(allocated_bytes);
  ::mallctl("stats.allocated", &allocated_bytes, &value_size, nullptr, 0);
#endif
  return allocated_bytes;
}

void trim_process_heap() { control_arenas("purge"); }

void release_idle_heap_pages() { control_arenas("decay"); }

}  // namespace tidemark

#ifndef TIDEMARK_SANITIZER_HEAP
using std::align_val_t;
using std::nothrow_t;
using tidemark::allocate_or_throw;
using tidemark::deallocate_block;
using tidemark::get_flags;
using tidemark::try_allocate;

void* operator new(size_t size) { return allocate_or_throw(size); }
void* operator new(size_t size, const nothrow_t&) noexcept { return try_allocate(size); }
void* operator new(size_t size, align_val_t alignment) {
  return allocate_or_throw(size, get_flags(alignment));
}
void* operator new(size_t size, align_val_t alignment, const nothrow_t&) noexcept {
  return try_allocate(size, get_flags(alignment));
}
void operator delete(void* address) noexcept { deallocate_block(address); }
void operator delete(void* address, size_t size) noexcept { deallocate_block(address, size); }
void operator delete(void* address, const nothrow_t&) noexcept { deallocate_block(address); }
void operator delete(void* address, align_val_t) noexcept { deallocate_block(address); }
void operator delete(void* address, size_t, align_val_t) noexcept { deallocate_block(address); }
void operator delete(void* address, align_val_t, const nothrow_t&) noexcept {
  deallocate_block(address);
}

void* operator new[](size_t size) { return allocate_or_throw(size); }
void* operator new[](size_t size, const nothrow_t&) noexcept { return try_allocate(size); }
void* operator new[](size_t size, align_val_t alignment) {
  return allocate_or_throw(size, get_flags(alignment));
}
void* operator new[](size_t size, align_val_t alignment, const nothrow_t&) noexcept {
  return try_allocate(size, get_flags(alignment));
}
void operator delete[](void* address) noexcept { deallocate_block(address); }
void operator delete[](void* address, size_t size) noexcept { deallocate_block(address, size); }
void operator delete[](void* address, const nothrow_t&) noexcept { deallocate_block(address); }
void operator delete[](void* address, align_val_t) noexcept { deallocate_block(address); }
void operator delete[](void* address, size_t, align_val_t) noexcept { deallocate_block(address); }
void operator delete[](void* address, align_val_t, const nothrow_t&) noexcept {
  deallocate_block(address);
}
#endif
