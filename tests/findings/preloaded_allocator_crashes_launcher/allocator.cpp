// Replaces the forms of operator new and operator delete that C++98 has, as oneTBB's proxy does.
// No other allocator accepts its pointers.
#include <sys/mman.h>

#include <atomic>
#include <new>

namespace {

constexpr std::size_t kArenaSizeBytes = std::size_t{1} << 34;
std::atomic<std::size_t> used_bytes = 0;

void* allocate_block(std::size_t size) {
  static void* const arena = mmap(nullptr, kArenaSizeBytes, PROT_READ | PROT_WRITE,
                                  MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  return static_cast<char*>(arena) + used_bytes.fetch_add((size + 16) / 16 * 16);
}

}  // namespace

void* operator new(std::size_t size) { return allocate_block(size); }
void* operator new[](std::size_t size) { return allocate_block(size); }
void* operator new(std::size_t size, const std::nothrow_t&) noexcept {
  return allocate_block(size);
}
void operator delete(void*) noexcept {}
void operator delete[](void*) noexcept {}
