#include <cstdarg>

#include "restart/openmp/parallel_regions.h"
#include "restart/openmp/runtime_wrappers.h"
#include "restart/openmp/static_schedule.h"

namespace tidemark {
namespace {

// Its arguments are the thread's global and local index, and the region's captured variables.
using OutlinedFunction = void (*)(int*, int*, ...);

struct Microtask {
  OutlinedFunction function;
  int capture_count;
  void** captures;
};

void run_microtask(void* data) {
  const auto& task = *static_cast<const Microtask*>(data);
  // The runtime stores a frame address here for its tool interface.
  void* frame = nullptr;
  call_original<"__kmp_invoke_microtask">(
      {reinterpret_cast<long>(task.function), query_runtime<"__kmpc_global_thread_num">(),
       query_runtime<"omp_get_thread_num">(), task.capture_count,
       reinterpret_cast<long>(task.captures), reinterpret_cast<long>(&frame)});
}

void run_body(int* /*global_index*/, int* /*local_index*/, const RegionBody* body) {
  body->function(body->data);
}

void wrap_fork_call(void* location, int capture_count, OutlinedFunction function, ...) {
  Microtask task{function, capture_count,
                 static_cast<void**>(__builtin_alloca((capture_count + 1) * sizeof(void*)))};
  va_list list;
  va_start(list, function);
  for (int index = 0; index < capture_count; ++index) task.captures[index] = va_arg(list, void*);
  va_end(list);
  const RegionScope scope({run_microtask, &task}, reinterpret_cast<void*>(function));
  const RegionBody body = scope.get_body();
  const auto fork_call = reinterpret_cast<void (*)(void*, int, ...)>(
      reinterpret_cast<void (*)()>(original_function<"__kmpc_fork_call">));
  fork_call(location, 1, run_body, &body);
}

long wrap_single_end(RuntimeArguments arguments) {
  return end_single_block(call_original<"__kmpc_end_single">, arguments);
}

// The result 1 makes the thread combine its values without atomic instructions, and end the
// reduction with the lock as its third argument.
template <FunctionName kName>
long wrap_reduction_start(RuntimeArguments arguments) {
  if (!is_in_outermost_region()) return call_original<kName>(arguments);
  wrap_acquire<"__kmpc_critical">({arguments[0], arguments[1], arguments[6]});
  return 1;
}

template <FunctionName kName, bool kHasBarrier>
long wrap_reduction_end(RuntimeArguments arguments) {
  if (!is_in_outermost_region()) return call_original<kName>(arguments);
  wrap_release<"__kmpc_end_critical">(arguments);
  return kHasBarrier ? wrap_barrier<"__kmpc_barrier">(arguments) : 0;
}

// The arguments are the location, the thread, the schedule, and the loop's first index, last index,
// increment and chunk size, of the type `Index`.
template <FunctionName kName, class Index>
long wrap_dispatch_start(RuntimeArguments arguments) {
  constexpr int kStaticChunked = 33, kStatic = 34, kDynamic = 35, kGuided = 36, kRuntime = 37;
  constexpr int kAutomatic = 38;
  constexpr int kModifierMask = 3 << 29;
  const int schedule = static_cast<int>(arguments[2]) & ~kModifierMask;
  if (!is_in_outermost_region()) return call_original<kName>(arguments);
  if (schedule < kDynamic || schedule > kAutomatic) {
    if (schedule > kAutomatic) abandon_order("a loop is ordered, or has an unknown schedule");
    return call_original<kName>(arguments);
  }
  if (!begin_fixed_work_share()) return call_original<kName>(arguments);
  const Loop loop{static_cast<Index>(arguments[3]), static_cast<Index>(arguments[4]),
                  static_cast<Index>(arguments[5]),
                  schedule == kAutomatic ? 0 : static_cast<Index>(arguments[6])};
  arguments[6] = select_chunk_size(schedule == kGuided    ? Schedule::guided
                                   : schedule == kRuntime ? Schedule::runtime
                                                          : Schedule::dynamic,
                                   loop, query_runtime<"omp_get_num_threads">());
  arguments[2] = arguments[6] > 0 ? kStaticChunked : kStatic;
  return call_original<kName>(arguments);
}

template <FunctionName kName, class Index>
void add_dispatch_wrapper(RuntimeWrappers& wrappers) {
  wrappers.add_handler<kName, wrap_dispatch_start<kName, Index>>();
}

}  // namespace

void add_llvm_wrappers(RuntimeWrappers& wrappers) {
  if (!wrappers.find_originals<"__kmpc_fork_call", "__kmp_invoke_microtask", "__kmpc_barrier",
                               "__kmpc_global_thread_num", "__kmpc_critical", "__kmpc_end_critical",
                               "omp_get_schedule">()) {
    return;
  }
  wrappers.add_wrapper({"__kmpc_fork_call", wrap_fork_call});
  wrappers.add_handler<"__kmpc_barrier", wrap_barrier<"__kmpc_barrier">>();
  wrappers.add_handler<"__kmpc_single", wrap_single<"__kmpc_single">>();
  wrappers.add_handler<"__kmpc_end_single", wrap_single_end>();
  add_lock_wrappers<"__kmpc_critical", "__kmpc_end_critical">(wrappers);
  wrappers.add_handler<"__kmpc_critical_with_hint", wrap_acquire<"__kmpc_critical_with_hint">>();
  wrappers.add_handler<"__kmpc_reduce", wrap_reduction_start<"__kmpc_reduce">>();
  wrappers.add_handler<"__kmpc_reduce_nowait", wrap_reduction_start<"__kmpc_reduce_nowait">>();
  wrappers.add_handler<"__kmpc_end_reduce", wrap_reduction_end<"__kmpc_end_reduce", true>>();
  wrappers.add_handler<"__kmpc_end_reduce_nowait",
                       wrap_reduction_end<"__kmpc_end_reduce_nowait", false>>();
  add_dispatch_wrapper<"__kmpc_dispatch_init_4", int32_t>(wrappers);
  add_dispatch_wrapper<"__kmpc_dispatch_init_4u", int32_t>(wrappers);
  add_dispatch_wrapper<"__kmpc_dispatch_init_8", int64_t>(wrappers);
  add_dispatch_wrapper<"__kmpc_dispatch_init_8u", int64_t>(wrappers);
}

}  // namespace tidemark
