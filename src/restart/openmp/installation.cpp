#include <fmt/format.h>

#include "interpose/loaded_object.h"
#include "restart/log/log_state.h"
#include "restart/log/strict_mode.h"
#include "restart/openmp/allow_list.h"
#include "restart/openmp/atomic_sites.h"
#include "restart/openmp/code_stubs.h"
#include "restart/openmp/interface.h"
#include "restart/openmp/parallel_regions.h"
#include "restart/openmp/runtime_wrappers.h"

namespace tidemark {
namespace {

// The dynamic linker substitutes the directory of this library.
constexpr const char* kDecoderPath = "$ORIGIN/tidemark/decoder.so";

// The result is never freed.
const char* store_text(const std::string& text) { return (new std::string(text))->c_str(); }

void add_supported_wrappers(RuntimeWrappers& wrappers) {
  add_gnu_wrappers(wrappers);
  add_llvm_wrappers(wrappers);
  add_lock_wrappers<"omp_set_lock", "omp_unset_lock">(wrappers);
  add_lock_wrappers<"omp_set_lock_", "omp_unset_lock_">(wrappers);
  add_lock_wrappers<"omp_set_nest_lock", "omp_unset_nest_lock">(wrappers);
  add_lock_wrappers<"omp_set_nest_lock_", "omp_unset_nest_lock_">(wrappers);
  add_library_wrappers(wrappers);
}

AddressRange get_address_range(const LoadedObject& object) {
  AddressRange range{UINTPTR_MAX, 0};
  for (const Elf64_Phdr& segment : object.get_segments()) {
    if (segment.p_type != PT_LOAD) continue;
    const uintptr_t begin = object.get_base() + segment.p_vaddr;
    range = {std::min(range.begin, begin), std::max(range.end, begin + segment.p_memsz)};
  }
  return range;
}

void add_atomic_stubs(const LoadedObject& object, CodeStubs& stubs) {
  try {
    const std::vector<AtomicSite> sites = find_atomic_sites(object, kDecoderPath);
    std::for_each(sites.rbegin(), sites.rend(),
                  [&](const AtomicSite& site) { stubs.add_atomic_stub(site); });
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(fmt::format(
        "{}: {}", *object.get_path() != '\0' ? object.get_path() : "the executable", error.what()));
  }
  add_patched_code(get_address_range(object));
}

// LLVM's runtime inspects the host in its first calls, which a replay could not repeat. A region
// would also fix the threads' stack size, which the program may still set.
void initialize_runtime(const RuntimeWrappers& wrappers) {
  if (wrappers.find_originals<"__kmpc_global_thread_num", "omp_get_num_procs">())
    call_original<"omp_get_num_procs">();
}

// Changes no function unless it succeeds.
void wrap_runtime(const LoadedObject& runtime, RuntimeWrappers& wrappers,
                  const std::vector<LoadedObject>& objects) {
  if (*runtime.get_path() == '\0' || !prepare_regions(wrappers)) {
    throw std::runtime_error("the runtime is static or incomplete, or a region is active");
  }
  add_supported_wrappers(wrappers);
  CodeStubs stubs;
  for (const LoadedObject& object : objects) {
    std::vector<const char*> names = object.list_imports();
    std::erase_if(names, [&](const char* name) { return runtime.find_definitions(name).empty(); });
    if (!names.empty()) add_atomic_stubs(object, stubs);
    for (const char* name : names) {
      void* const function = wrappers.find_function(name);
      if (function == nullptr || wrappers.has_wrapper(name) || is_order_independent(name)) continue;
      const char* cause = store_text(fmt::format("the program called {}", name));
      wrappers.add_wrapper({name, stubs.add_unordered_stub(function, cause)});
    }
  }
  stubs.activate_stubs();
  redirect_functions(wrappers.get_redirections());
  exempt_timestamp_code(get_address_range(runtime));
}

}  // namespace

void prepare_openmp_runtime(bool is_ordered, unsigned core_count) {
  if (!is_recorded_thread || log_state.is_restored) return;
  const std::vector<LoadedObject> objects = list_objects();
  std::vector<LoadedObject> runtimes = objects;
  std::erase_if(runtimes, [](const LoadedObject& object) {
    return object.find_definitions("GOMP_parallel").empty();
  });
  if (runtimes.empty()) return;
  try {
    // The handle also keeps the runtime loaded.
    void* const handle = ::dlopen(runtimes.front().get_path(), RTLD_LAZY | RTLD_NOLOAD);
    if (handle == nullptr) throw std::runtime_error(::dlerror());
    RuntimeWrappers wrappers(handle);
    initialize_runtime(wrappers);
    if (is_ordered) {
      if (runtimes.size() > 1) throw std::runtime_error("the program has several OpenMP runtimes");
      wrap_runtime(runtimes.front(), wrappers, objects);
      activate_regions(core_count);
    }
  } catch (const std::runtime_error& error) {
    set_installation_error(store_text(error.what()));
  }
  // The failed lookups are no errors of the program's.
  ::dlerror();
}

}  // namespace tidemark
