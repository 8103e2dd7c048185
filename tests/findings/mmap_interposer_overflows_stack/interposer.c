/* Counts mappings, as a memory profiler does. It forwards to mmap64, or with IS_CONTROL to the next
 * definition of mmap. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <sys/mman.h>

long mapping_count;

void* mmap(void* address, size_t size, int protection, int flags, int descriptor, off_t offset) {
  __atomic_add_fetch(&mapping_count, 1, __ATOMIC_RELAXED);
#ifdef IS_CONTROL
  __typeof__(mmap)* const next_function = dlsym(RTLD_NEXT, "mmap");
#else
  __typeof__(mmap)* const next_function = mmap64;
#endif
  return next_function(address, size, protection, flags, descriptor, offset);
}
