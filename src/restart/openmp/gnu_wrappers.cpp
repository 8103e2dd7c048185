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

// `arguments` are the first index, the exclusive end, the increment and the chunk size, for which
// the functions of schedule(runtime) have another argument.
template <class Index>
Loop parse_loop(const long* arguments, bool is_ascending) {
  const auto increment = static_cast<uint64_t>(arguments[2]);
  return {static_cast<uint64_t>(arguments[0]), increment,
          count_iterations(static_cast<Index>(arguments[0]), static_cast<Index>(arguments[1]),
                           increment, is_ascending, /*is_inclusive=*/false),
          static_cast<uint64_t>(arguments[3])};
}

// The program ends each loop with a call of the runtime, which therefore gets an empty one.
void begin_gnu_loop(Schedule schedule, const Loop& loop) {
  long unused_index = 0;
  const auto address = reinterpret_cast<long>(&unused_index);
  call_original<"GOMP_loop_static_start">({0, 0, /*increment*/ 1, 0, address, address});
  begin_static_loop(schedule, loop);
}

// `addresses` receive the first index and the exclusive end.
long store_next_chunk(const long* addresses) {
  const std::optional<LoopChunk> chunk = take_loop_chunk();
  if (!chunk) return 0;
  *reinterpret_cast<uint64_t*>(addresses[0]) = chunk->first_index;
  *reinterpret_cast<uint64_t*>(addresses[1]) = chunk->last_index + chunk->increment;
  return 1;
}

struct LoopRegion {
  RegionBody body;
  Schedule schedule;
  Loop loop;
};

void run_loop_region(void* data) {
  const auto& region = *static_cast<const LoopRegion*>(data);
  // The region may be nested in another loop.
  const StaticLoop outer_loop = static_loop;
  begin_gnu_loop(region.schedule, region.loop);
  region.body.function(region.body.data);
  static_loop = outer_loop;
}

// The arguments are those of GOMP_parallel(), with a loop before its flags.
template <Schedule kSchedule>
long wrap_loop_region(RuntimeArguments arguments) {
  LoopRegion region{
      {reinterpret_cast<void (*)(void*)>(arguments[0]), reinterpret_cast<void*>(arguments[1])},
      kSchedule,
      parse_loop<long>(&arguments[3], arguments[5] > 0)};
  const RegionScope scope({run_loop_region, &region}, reinterpret_cast<void*>(arguments[0]));
  return call_original<"GOMP_parallel">({reinterpret_cast<long>(scope.get_body().function),
                                         reinterpret_cast<long>(scope.get_body().data),
                                         arguments[2],
                                         arguments[kSchedule == Schedule::runtime ? 6 : 7]});
}

// The arguments are a loop and the addresses for its first chunk. The direction precedes an
// unsigned loop.
template <FunctionName kName, Schedule kSchedule, class Index>
long wrap_loop_start(RuntimeArguments arguments) {
  if (!begin_fixed_work_share()) return call_original<kName>(arguments);
  constexpr size_t kLoopIndex = std::is_signed_v<Index> ? 0 : 1;
  const bool is_ascending =
      std::is_signed_v<Index> ? arguments[2] > 0 : static_cast<uint8_t>(arguments[0]) != 0;
  begin_gnu_loop(kSchedule, parse_loop<Index>(&arguments[kLoopIndex], is_ascending));
  return store_next_chunk(&arguments[kLoopIndex + (kSchedule == Schedule::runtime ? 3 : 4)]);
}

template <FunctionName kName>
long wrap_loop_next(RuntimeArguments arguments) {
  return is_in_static_loop() ? store_next_chunk(arguments.data()) : call_original<kName>(arguments);
}

template <RuntimeHandler kHandler>
long wrap_loop_end(RuntimeArguments arguments) {
  end_static_loop();
  return kHandler(arguments);
}

// This barrier begins no phase.
long run_cancellable_barrier(RuntimeArguments arguments) {
  abandon_order("the program called GOMP_loop_end_cancel");
  return call_original<"GOMP_loop_end_cancel">(arguments);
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
  constexpr auto kRegion = join_names<"GOMP_parallel_loop_", kName, "">();
  constexpr auto kNext = join_names<"GOMP_loop_", kName, "_next">();
  constexpr auto kUnsignedNext = join_names<"GOMP_loop_ull_", kName, "_next">();
  wrappers.add_handler<kRegion, wrap_loop_region<kSchedule>>();
  wrappers.add_handler<kStart, wrap_loop_start<kStart, kSchedule, int64_t>>();
  wrappers.add_handler<kUnsignedStart, wrap_loop_start<kUnsignedStart, kSchedule, uint64_t>>();
  wrappers.add_handler<kNext, wrap_loop_next<kNext>>();
  wrappers.add_handler<kUnsignedNext, wrap_loop_next<kUnsignedNext>>();
}

}  // namespace

void add_gnu_wrappers(RuntimeWrappers& wrappers) {
  wrappers.add_handler<"GOMP_parallel", wrap_region<"GOMP_parallel">>();
  wrappers.add_handler<"GOMP_parallel_loop_static", wrap_region<"GOMP_parallel_loop_static">>();
  wrappers.add_handler<"GOMP_barrier", wrap_barrier<"GOMP_barrier">>();
  wrappers.add_handler<"GOMP_loop_end", wrap_loop_end<wrap_barrier<"GOMP_loop_end">>>();
  wrappers
      .add_handler<"GOMP_loop_end_nowait", wrap_loop_end<call_original<"GOMP_loop_end_nowait">>>();
  wrappers.add_handler<"GOMP_loop_end_cancel", wrap_loop_end<run_cancellable_barrier>>();
  wrappers.add_handler<"GOMP_single_start", wrap_single<"GOMP_single_start">>();
  add_lock_wrappers<"GOMP_atomic_start", "GOMP_atomic_end">(wrappers);
  add_lock_wrappers<"GOMP_critical_start", "GOMP_critical_end">(wrappers);
  add_lock_wrappers<"GOMP_critical_name_start", "GOMP_critical_name_end">(wrappers);
  if (!wrappers.find_originals<"GOMP_loop_static_start", "omp_get_schedule">()) return;
  add_schedule_wrappers<Schedule::dynamic, "dynamic">(wrappers);
  add_schedule_wrappers<Schedule::dynamic, "nonmonotonic_dynamic">(wrappers);
  add_schedule_wrappers<Schedule::guided, "guided">(wrappers);
  add_schedule_wrappers<Schedule::guided, "nonmonotonic_guided">(wrappers);
  add_schedule_wrappers<Schedule::runtime, "runtime">(wrappers);
  add_schedule_wrappers<Schedule::runtime, "nonmonotonic_runtime">(wrappers);
  add_schedule_wrappers<Schedule::runtime, "maybe_nonmonotonic_runtime">(wrappers);
}

}  // namespace tidemark
