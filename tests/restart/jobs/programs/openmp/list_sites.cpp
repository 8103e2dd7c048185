// Usage: list_sites LIBRARY. Prints the library's atomic sites.
#include <dlfcn.h>
#include <fmt/format.h>

#include "restart/openmp/atomic_sites.h"

int main(int argc, char** argv) try {
  link_map* library = nullptr;
  void* const handle = argc == 2 ? ::dlopen(argv[1], RTLD_LAZY) : nullptr;
  if (handle == nullptr || ::dlinfo(handle, RTLD_DI_LINKMAP, static_cast<void*>(&library)) != 0) {
    return 2;
  }
  for (const tidemark::LoadedObject& object : tidemark::list_objects()) {
    if (object.get_base() != library->l_addr) continue;
    for (const tidemark::AtomicSite& site : tidemark::find_atomic_sites(object, DECODER_PATH)) {
      fmt::print("{:x} {} {} {}\n", reinterpret_cast<uintptr_t>(site.address) - object.get_base(),
                 site.size, site.displacement_offset,
                 site.is_compare_exchange ? "cmpxchg" : "xadd");
    }
  }
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
