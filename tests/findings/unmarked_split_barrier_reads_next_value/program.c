#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <tidemark/tidemark.h>

enum { kReadingStep = 2, kStepCount = 4 };

int main(int argument_count, char** arguments) {
  const int is_marked = strcmp(arguments[argument_count - 1], "control") == 0;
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
      if (position->step == kReadingStep && tdm_get_rank() == 1) raise(SIGKILL);
    }
    if (position->step == kReadingStep) tdm_get_reduction(0, TDM_MAXIMUM, &value);
    if (is_marked) tdm_end_split_barrier();
    if (!is_marked && should_arrive) tdm_complete_barrier();
  }
  if (tdm_get_rank() == 1) printf("read %g, restart count %d\n", value, tdm_get_restart_count());
  return tdm_finalize_worker();
}
