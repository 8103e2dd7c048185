// Only the worker may change the mappings of shared memory, because their protection reveals the
// program's accesses. A page that the program made readable would never be fetched.
#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <cerrno>

#include "common/memory_advice.h"
#include "interpose/wrappers.h"

namespace tidemark {
namespace {

// MADV_COLD and MADV_PAGEOUT, which older headers lack.
constexpr int kColdAdvice = 20;
constexpr int kPageOutAdvice = 21;

// These would change neither the contents nor the rights of a shared mapping in this process.
constexpr std::array kHints{
    MADV_DOFORK,         MADV_KEEPONFORK, MADV_NORMAL,        MADV_RANDOM,    MADV_SEQUENTIAL,
    MADV_WILLNEED,       MADV_DONTNEED,   MADV_DONTFORK,      MADV_MERGEABLE, MADV_UNMERGEABLE,
    MADV_HUGEPAGE,       MADV_NOHUGEPAGE, MADV_POPULATE_READ, kColdAdvice,    MADV_COLLAPSE,
    MADV_POPULATE_WRITE, kPageOutAdvice};

bool overlaps_shared_range(const void* address, size_t size) {
  const uintptr_t distance = shared_base_address - reinterpret_cast<uintptr_t>(address);
  return size != 0 && (is_shared(address) || distance < size);
}

bool replaces_shared_mapping(const void* address, size_t size, int flags) {
  return (flags & MAP_FIXED) != 0 && overlaps_shared_range(address, size);
}

int fail_call(int error_number) {
  errno = error_number;
  return -1;
}

void* fail_mapping() {
  errno = EINVAL;
  return MAP_FAILED;
}

// The program has the right to read and write already.
int check_protection(const void* address, int protection) {
  return is_shared(address) && protection == (PROT_READ | PROT_WRITE) ? 0 : fail_call(EACCES);
}

int wrap_mprotect(void* address, size_t size, int protection) {
  return overlaps_shared_range(address, size) ? check_protection(address, protection)
                                              : ::mprotect(address, size, protection);
}

int wrap_pkey_mprotect(void* address, size_t size, int protection, int key) {
  if (!overlaps_shared_range(address, size)) return ::pkey_mprotect(address, size, protection, key);
  return key == -1 ? check_protection(address, protection) : fail_call(EACCES);
}

int wrap_madvise(void* address, size_t size, int advice) {
  if (!overlaps_shared_range(address, size) || advice == MADV_DONTDUMP || advice == MADV_DODUMP)
    return ::madvise(address, size, advice);
  return is_shared(address) && std::ranges::count(kHints, advice) != 0 ? 0 : fail_call(EINVAL);
}

int wrap_munmap(void* address, size_t size) {
  return overlaps_shared_range(address, size) ? fail_call(EINVAL) : ::munmap(address, size);
}

void* wrap_mmap(void* address, size_t size, int protection, int flags, int descriptor,
                off_t offset) {
  if (replaces_shared_mapping(address, size, flags)) return fail_mapping();
  return ::mmap(address, size, protection, flags, descriptor, offset);
}

// A preloaded mmap() may call this name, so it must not lead back there.
void* wrap_mmap64(void* address, size_t size, int protection, int flags, int descriptor,
                  off64_t offset) {
  if (replaces_shared_mapping(address, size, flags)) return fail_mapping();
  return ::mmap64(address, size, protection, flags, descriptor, offset);
}

// `new_address` is arbitrary unless `flags` require it.
void* wrap_mremap(void* address, size_t size, size_t new_size, int flags, void* new_address) {
  // With `size` 0, the call duplicates a mapping.
  if (is_shared(address) || overlaps_shared_range(address, size) ||
      ((flags & MREMAP_FIXED) != 0 && overlaps_shared_range(new_address, new_size))) {
    return fail_mapping();
  }
  return ::mremap(address, size, new_size, flags, new_address);
}

}  // namespace

std::vector<Redirection> list_mapping_wrappers() {
  return {{"mprotect", wrap_mprotect}, {"pkey_mprotect", wrap_pkey_mprotect},
          {"madvise", wrap_madvise},   {"munmap", wrap_munmap},
          {"mmap", wrap_mmap},         {"mmap64", wrap_mmap64},
          {"mremap", wrap_mremap}};
}

}  // namespace tidemark
