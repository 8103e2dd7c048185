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
  constexpr int kDynamic = 35, kAutomatic = 38;
  constexpr std::array kSchedules{Schedule::dynamic, Schedule::guided, Schedule::runtime,
                                  Schedule::automatic};
  constexpr int kModifierMask = 3 << 29;
  const int kind = static_cast<int>(arguments[2]) & ~kModifierMask;
  end_static_loop();
  if (!is_in_outermost_region()) return call_original<kName>(arguments);
  if (kind < kDynamic || kind > kAutomatic) {
    if (kind > kAutomatic) abandon_order("a loop is ordered, or has an unknown schedule");
    return call_original<kName>(arguments);
  }
  if (!begin_fixed_work_share()) return call_original<kName>(arguments);
  const auto begin = static_cast<Index>(arguments[3]);
  const int64_t increment = static_cast<std::make_signed_t<Index>>(arguments[5]);
  const uint64_t iteration_count = count_iterations(
      begin, static_cast<Index>(arguments[4]), increment, increment > 0, /*is_inclusive=*/true);
  begin_static_loop(kSchedules[kind - kDynamic],
                    {static_cast<uint64_t>(begin), static_cast<uint64_t>(increment),
                     iteration_count, static_cast<std::make_unsigned_t<Index>>(arguments[6])});
  return 0;
}

// The arguments are the location, the thread, and the addresses for whether the chunk is the last
// one, and for its first index, last index and increment. The first and the last may be null.
template <FunctionName kName, class Index>
long wrap_dispatch_next(RuntimeArguments arguments) {
  if (!is_in_static_loop()) return call_original<kName>(arguments);
  const std::optional<LoopChunk> chunk = take_loop_chunk();
  if (!chunk) return 0;
  if (arguments[2] != 0) *reinterpret_cast<int32_t*>(arguments[2]) = chunk->is_last ? 1 : 0;
  *reinterpret_cast<Index*>(arguments[3]) = static_cast<Index>(chunk->first_index);
  *reinterpret_cast<Index*>(arguments[4]) = static_cast<Index>(chunk->last_index);
  if (arguments[5] != 0)
    *reinterpret_cast<Index*>(arguments[5]) = static_cast<Index>(chunk->increment);
  return 1;
}

template <FunctionName kStartName, FunctionName kNextName, class Index>
void add_dispatch_wrappers(RuntimeWrappers& wrappers) {
  wrappers.add_handler<kStartName, wrap_dispatch_start<kStartName, Index>>();
  wrappers.add_handler<kNextName, wrap_dispatch_next<kNextName, Index>>();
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
  add_dispatch_wrappers<"__kmpc_dispatch_init_4", "__kmpc_dispatch_next_4", int32_t>(wrappers);
  add_dispatch_wrappers<"__kmpc_dispatch_init_4u", "__kmpc_dispatch_next_4u", uint32_t>(wrappers);
  add_dispatch_wrappers<"__kmpc_dispatch_init_8", "__kmpc_dispatch_next_8", int64_t>(wrappers);
  add_dispatch_wrappers<"__kmpc_dispatch_init_8u", "__kmpc_dispatch_next_8u", uint64_t>(wrappers);
}

}  // namespace tidemark
