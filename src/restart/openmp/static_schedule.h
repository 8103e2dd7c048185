// Replaces the schedules whose threads depend on timing by static ones.
#pragma once

namespace tidemark {

enum class Schedule { dynamic, guided, runtime };

// Unsigned bounds are converted to these types.
struct Loop {
  long begin = 0;
  long end = 0;
  long increment = 0;
  long chunk_size = 0;
};

// Returns the chunk size of the static schedule that replaces `schedule`, or 0 for one chunk per
// thread. It calls the runtime's omp_get_schedule().
long select_chunk_size(Schedule schedule, Loop loop, int team_size);

}  // namespace tidemark
