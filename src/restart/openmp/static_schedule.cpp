#include "restart/openmp/static_schedule.h"

#include "restart/openmp/parallel_regions.h"

namespace tidemark {
namespace {

// Returns 0 for one chunk per thread.
uint64_t select_chunk_size(Schedule schedule, Loop loop, uint64_t team_size) {
  if (schedule == Schedule::runtime) {
    constexpr int kStaticKind = 1, kGuidedKind = 3, kAutomaticKind = 4;
    constexpr int kKindMask = 0xffff;
    int kind = 0;
    int chunk_size = 0;
    call_original<"omp_get_schedule">(
        {reinterpret_cast<long>(&kind), reinterpret_cast<long>(&chunk_size)});
    loop.chunk_size = std::max(chunk_size, 0);
    if ((kind & kKindMask) == kStaticKind) return loop.chunk_size;
    if ((kind & kKindMask) == kGuidedKind) schedule = Schedule::guided;
    if ((kind & kKindMask) == kAutomaticKind) schedule = Schedule::automatic;
  }
  if (schedule == Schedule::automatic) return 0;
  // A guided schedule has large chunks too, but gives each thread several.
  constexpr uint64_t kChunksPerThread = 8;
  const uint64_t guided_size =
      schedule == Schedule::guided ? loop.iteration_count / kChunksPerThread / team_size : 0;
  return std::max({loop.chunk_size, guided_size, uint64_t{1}});
}

uint64_t multiply_saturating(uint64_t left, uint64_t right) {
  uint64_t product = 0;
  return __builtin_mul_overflow(left, right, &product) ? UINT64_MAX : product;
}

StaticLoop::Scope get_loop_scope() {
  return {query_runtime<"omp_get_level">(), get_nesting_depth()};
}

}  // namespace

void begin_static_loop(Schedule schedule, Loop loop) {
  const uint64_t team_size = query_runtime<"omp_get_num_threads">();
  const uint64_t index = query_runtime<"omp_get_thread_num">();
  loop.chunk_size = select_chunk_size(schedule, loop, team_size);
  static_loop = {true, get_loop_scope(), loop, multiply_saturating(index, loop.chunk_size),
                 multiply_saturating(team_size, loop.chunk_size)};
  if (loop.chunk_size != 0) return;
  // As in schedule(static), the first threads get the remainder.
  const uint64_t size = loop.iteration_count / team_size;
  const uint64_t remainder = loop.iteration_count % team_size;
  static_loop.loop.chunk_size = size + (index < remainder ? 1 : 0);
  static_loop.next_offset = index * size + std::min(index, remainder);
  static_loop.stride = UINT64_MAX;
}

bool is_in_static_loop() { return static_loop.is_active && static_loop.scope == get_loop_scope(); }

void end_static_loop() {
  if (is_in_static_loop()) static_loop.is_active = false;
}

std::optional<LoopChunk> take_loop_chunk() {
  const Loop& loop = static_loop.loop;
  const uint64_t offset = static_loop.next_offset;
  if (offset >= loop.iteration_count) {
    static_loop.is_active = false;
    return std::nullopt;
  }
  static_loop.next_offset += std::min(static_loop.stride, UINT64_MAX - offset);
  const uint64_t size = std::min(loop.chunk_size, loop.iteration_count - offset);
  return LoopChunk{loop.begin + offset * loop.increment,
                   loop.begin + (offset + size - 1) * loop.increment, loop.increment,
                   offset + size == loop.iteration_count};
}

}  // namespace tidemark
