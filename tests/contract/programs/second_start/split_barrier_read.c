// Usage: solver marked|unmarked. Only one step reads a reduction between the halves of its barrier.
#include "feature.h"

enum { kReadingStep = 2, kStepCount = 4 };

int main(int argument_count, char** arguments) {
  REQUIRE(argument_count == 2);
  const int is_marked = strcmp(arguments[1], "marked") == 0;
  tdm_init_worker(TDM_RESTARTABLE);
  tdm_position* position;
  tdm_map_position("position", &position);
  double value = 0;
  for (; position->step < kStepCount; tdm_advance_step(position)) {
    int should_arrive = 0;
    tdm_begin_phase(position, 0, &should_arrive);
    if (should_arrive) {
      tdm_contribute_value(0, TDM_MAXIMUM, (double)position->step + 1);
      (is_marked ? tdm_begin_split_barrier : tdm_arrive_at_barrier)();
      reach_step_point("step", (int)position->step + 1);
    }
    if (position->step == kReadingStep) tdm_get_reduction(0, TDM_MAXIMUM, &value);
    if (is_marked) tdm_end_split_barrier();
    if (!is_marked && should_arrive) tdm_complete_barrier();
  }
  printf("rank %d read %g\n", tdm_get_rank(), value);
  reach_crash_point("finish");
  return tdm_finalize_worker();
}
