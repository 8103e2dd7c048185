#include <cxxabi.h>
#include <pthread.h>

#include "interpose/loaded_object.h"
#include "restart/log/library_scope.h"
#include "restart/openmp/parallel_regions.h"
#include "restart/openmp/runtime_wrappers.h"

namespace tidemark {
namespace {

// The number of mutexes that the calling thread holds as critical sections.
[[gnu::tls_model("initial-exec")]] constinit thread_local int ordered_mutex_count = 0;

// The operations of other objects, such as an allocator's, occur a varying number of times.
bool is_ordered_call(const void* return_address) {
  return needs_turn && library_depth == 0 && is_patched_code(return_address);
}

int wrap_mutex_lock(pthread_mutex_t* mutex) {
  if ((ordered_mutex_count != 0 && library_depth == 0) ||
      is_ordered_call(__builtin_return_address(0))) {
    ++ordered_mutex_count;
    begin_critical_section();
  }
  return ::pthread_mutex_lock(mutex);
}

int wrap_mutex_unlock(pthread_mutex_t* mutex) {
  const int result = ::pthread_mutex_unlock(mutex);
  if (ordered_mutex_count != 0 && library_depth == 0) {
    --ordered_mutex_count;
    end_critical_section();
  }
  return result;
}

int wrap_once(pthread_once_t* control, void (*initialize)()) {
  // An exception or a cancellation may leave `initialize`.
  const struct Suspension {
    Suspension() { suspend_turns(); }
    ~Suspension() { resume_turns(); }
  } suspension;
  return ::pthread_once(control, initialize);
}

// These three enclose the initialization of a function-local static.
int wrap_guard_acquire(abi::__guard* guard) {
  const int must_initialize = abi::__cxa_guard_acquire(guard);
  if (must_initialize != 0) suspend_turns();
  return must_initialize;
}

void wrap_guard_release(abi::__guard* guard) {
  abi::__cxa_guard_release(guard);
  resume_turns();
}

void wrap_guard_abort(abi::__guard* guard) {
  abi::__cxa_guard_abort(guard);
  resume_turns();
}

// Like the stub of a LOCK CMPXCHG.
template <FunctionName kName, class... Values>
bool wrap_compare_exchange(Values... values) {
  const bool is_ordered = is_ordered_call(__builtin_return_address(0));
  if (is_ordered) begin_critical_section();
  const bool has_succeeded = static_cast<uint8_t>(call_original<kName>({values...})) != 0;
  if (is_ordered) end_critical_section(/*keeps_turn=*/!has_succeeded);
  return has_succeeded;
}

// Compilers call it for the operands that no instruction covers.
template <FunctionName kName>
void add_compare_exchange_wrapper(RuntimeWrappers& wrappers) {
  for (const LoadedObject& object : list_objects()) {
    if (object.find_definitions(kName.text).empty()) continue;
    const RuntimeWrappers library(::dlopen(object.get_path(), RTLD_LAZY | RTLD_NOLOAD));
    bool (*const wrapper)(long, long, long, long, long, long) = wrap_compare_exchange<kName>;
    if (library.find_originals<kName>()) return wrappers.add_wrapper({kName.text, wrapper});
  }
}

}  // namespace

void add_library_wrappers(RuntimeWrappers& wrappers) {
  wrappers.add_wrapper({"pthread_mutex_lock", wrap_mutex_lock});
  wrappers.add_wrapper({"pthread_mutex_unlock", wrap_mutex_unlock});
  wrappers.add_wrapper({"pthread_once", wrap_once});
  wrappers.add_wrapper({"__cxa_guard_acquire", wrap_guard_acquire});
  wrappers.add_wrapper({"__cxa_guard_release", wrap_guard_release});
  wrappers.add_wrapper({"__cxa_guard_abort", wrap_guard_abort});
  add_compare_exchange_wrapper<"__atomic_compare_exchange">(wrappers);
  add_compare_exchange_wrapper<"__atomic_compare_exchange_16">(wrappers);
}

}  // namespace tidemark
