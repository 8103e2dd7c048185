#include "restart/openmp/static_schedule.h"

#include "restart/openmp/runtime_functions.h"

namespace tidemark {

long select_chunk_size(Schedule schedule, Loop loop, int team_size) {
  if (schedule == Schedule::runtime) {
    constexpr int kGuidedKind = 3;
    constexpr int kAutomaticKind = 4;
    constexpr int kKindMask = 0xffff;
    int kind = 0;
    int chunk_size = 0;
    call_original<"omp_get_schedule">(
        {reinterpret_cast<long>(&kind), reinterpret_cast<long>(&chunk_size)});
    loop.chunk_size = (kind & kKindMask) == kAutomaticKind ? 0 : chunk_size;
    if ((kind & kKindMask) == kGuidedKind) schedule = Schedule::guided;
  }
  if (schedule != Schedule::guided) return loop.chunk_size;
  const auto distance = static_cast<long>(static_cast<unsigned long>(loop.end) - loop.begin);
  // A guided schedule has large chunks too, but gives each thread several.
  constexpr long kChunksPerThread = 8;
  return std::max(loop.chunk_size, distance / kChunksPerThread / team_size / loop.increment);
}

}  // namespace tidemark
