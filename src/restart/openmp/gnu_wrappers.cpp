#include "restart/openmp/parallel_regions.h"
#include "restart/openmp/runtime_wrappers.h"
#include "restart/openmp/static_schedule.h"

namespace tidemark {
namespace {

// The arguments begin with the region's function and its data.
template <FunctionName kName>
long wrap_region(RuntimeArguments arguments) {
  const RegionScope scope(
      {reinterpret_cast<void (*)(void*)>(arguments[0]), reinterpret_cast<void*>(arguments[1])},
      reinterpret_cast<void*>(arguments[0]));
  arguments[0] = reinterpret_cast<long>(scope.get_body().function);
  arguments[1] = reinterpret_cast<long>(scope.get_body().data);
  return call_original<kName>(arguments);
}

// The functions of schedule(runtime) lack the chunk size, which would be at `index`.
template <Schedule kSchedule>
void insert_chunk_size(RuntimeArguments& arguments, size_t index, int team_size) {
  if (kSchedule == Schedule::runtime)
    std::shift_right(arguments.begin() + index, arguments.end(), 1);
  const Loop loop{arguments[index - 3], arguments[index - 2], arguments[index - 1],
                  arguments[index]};
  arguments[index] = select_chunk_size(kSchedule, loop, team_size);
}

// The arguments are those of GOMP_parallel() before its flags, and then a Loop.
template <Schedule kSchedule>
long wrap_loop_region(RuntimeArguments arguments) {
  const auto team_size = static_cast<int>(arguments[2]);
  insert_chunk_size<kSchedule>(arguments, 6,
                               team_size != 0 ? team_size : query_runtime<"omp_get_max_threads">());
  return wrap_region<"GOMP_parallel_loop_static">(arguments);
}

// The Loop follows `kLoopIndex` other arguments.
template <FunctionName kName, FunctionName kStaticName, Schedule kSchedule, size_t kLoopIndex>
long wrap_loop_start(RuntimeArguments arguments) {
  if (!begin_fixed_work_share()) return call_original<kName>(arguments);
  insert_chunk_size<kSchedule>(arguments, kLoopIndex + 3, query_runtime<"omp_get_num_threads">());
  return call_original<kStaticName>(arguments);
}

template <FunctionName kPrefix, FunctionName kMiddle, FunctionName kSuffix>
constexpr auto join_names() {
  char text[sizeof kPrefix.text + sizeof kMiddle.text + sizeof kSuffix.text - 2]{};
  char* end = text;
  for (const std::string_view part : {kPrefix.text, kMiddle.text, kSuffix.text}) {
    end = std::copy(part.begin(), part.end(), end);
  }
  return FunctionName(text);
}

template <Schedule kSchedule, FunctionName kName>
void add_schedule_wrappers(RuntimeWrappers& wrappers) {
  constexpr auto kStart = join_names<"GOMP_loop_", kName, "_start">();
  constexpr auto kUnsignedStart = join_names<"GOMP_loop_ull_", kName, "_start">();
  wrappers
      .add_handler<join_names<"GOMP_parallel_loop_", kName, "">(), wrap_loop_region<kSchedule>>();
  wrappers.add_handler<kStart, wrap_loop_start<kStart, "GOMP_loop_static_start", kSchedule, 0>>();
  wrappers
      .add_handler<kUnsignedStart,
                   wrap_loop_start<kUnsignedStart, "GOMP_loop_ull_static_start", kSchedule, 1>>();
  // These follow the schedule with which the loop has started, also through another function.
  wrappers.add_handler<join_names<"GOMP_loop_", kName, "_next">(),
                       call_original<"GOMP_loop_runtime_next">>();
  wrappers.add_handler<join_names<"GOMP_loop_ull_", kName, "_next">(),
                       call_original<"GOMP_loop_ull_runtime_next">>();
}

}  // namespace

void add_gnu_wrappers(RuntimeWrappers& wrappers) {
  wrappers.add_handler<"GOMP_parallel", wrap_region<"GOMP_parallel">>();
  wrappers.add_handler<"GOMP_parallel_loop_static", wrap_region<"GOMP_parallel_loop_static">>();
  wrappers.add_handler<"GOMP_barrier", wrap_barrier<"GOMP_barrier">>();
  wrappers.add_handler<"GOMP_loop_end", wrap_barrier<"GOMP_loop_end">>();
  wrappers.add_handler<"GOMP_single_start", wrap_single<"GOMP_single_start">>();
  add_lock_wrappers<"GOMP_atomic_start", "GOMP_atomic_end">(wrappers);
  add_lock_wrappers<"GOMP_critical_start", "GOMP_critical_end">(wrappers);
  add_lock_wrappers<"GOMP_critical_name_start", "GOMP_critical_name_end">(wrappers);
  if (!wrappers.find_originals<"GOMP_parallel_loop_static", "GOMP_loop_static_start",
                               "GOMP_loop_ull_static_start", "GOMP_loop_runtime_next",
                               "GOMP_loop_ull_runtime_next", "omp_get_schedule",
                               "omp_get_max_threads">()) {
    return;
  }
  add_schedule_wrappers<Schedule::dynamic, "dynamic">(wrappers);
  add_schedule_wrappers<Schedule::dynamic, "nonmonotonic_dynamic">(wrappers);
  add_schedule_wrappers<Schedule::guided, "guided">(wrappers);
  add_schedule_wrappers<Schedule::guided, "nonmonotonic_guided">(wrappers);
  add_schedule_wrappers<Schedule::runtime, "runtime">(wrappers);
  add_schedule_wrappers<Schedule::runtime, "nonmonotonic_runtime">(wrappers);
  add_schedule_wrappers<Schedule::runtime, "maybe_nonmonotonic_runtime">(wrappers);
}

}  // namespace tidemark
