/* Usage: program FAILING_ARRIVAL OPERATION...
 * Runs the operations, and repeats those between "loop" and "repeat" for kStepCount steps, each
 * loop with the next position. Rank 1 is killed after its arrival number FAILING_ARRIVAL. */
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <tidemark/tidemark.h>

enum { kStepCount = 2 };

static tdm_position* positions[3];
static tdm_position* position;
static int position_count, is_assigning, remaining_arrival_count;
static uint64_t phase, last_value, *checksums;

static int begin_phase(void) {
  int should_run = position->next_phase <= phase;
  if (!is_assigning) tdm_begin_phase(position, phase, &should_run);
  ++phase;
  if (is_assigning && should_run) position->next_phase = phase;
  return should_run;
}

static void end_phase(void) {
  if (!is_assigning) tdm_end_phase(position);
}

static uint64_t read_barrier_values(void) {
  double sum;
  tdm_get_reduction(0, TDM_SUM, &sum);
  return (uint64_t)sum * 100 + tdm_get_barrier_count();
}

static void begin_barrier(void) {
  tdm_begin_split_barrier();
  if (tdm_get_rank() == 1 && tdm_get_restart_count() == 0 && --remaining_arrival_count == 0) {
    raise(SIGKILL);
  }
}

static void run_operation(const char* name) {
  static const char* const kPositionNames[] = {"first", "second", "third"};
  if (strcmp(name, "assign") == 0) is_assigning = 1;
  if (strcmp(name, "map") == 0) {
    tdm_map_position(kPositionNames[position_count], &positions[position_count]);
    ++position_count;
  }
  if (strcmp(name, "read") == 0) last_value = read_barrier_values();
  if (strcmp(name, "update") == 0 && begin_phase()) {
    checksums[tdm_get_rank()] = checksums[tdm_get_rank()] * 31 + last_value;
    tdm_contribute_value(0, TDM_SUM, (double)(position->step * 10 + phase));
    end_phase();
  }
  if (strcmp(name, "arrival_phase") == 0 && begin_phase()) begin_barrier();
  if (strcmp(name, "begin") == 0) begin_barrier();
  if (strcmp(name, "end") == 0) tdm_end_split_barrier();
  if (strcmp(name, "end_after_step_0") == 0 && position->step > 0) tdm_end_split_barrier();
  if (strcmp(name, "advance") != 0) return;
  if (is_assigning) {
    *position = (tdm_position){position->step + 1, 0};
  } else {
    tdm_advance_step(position);
  }
}

int main(int argc, char** argv) {
  if (argc < 3) return 2;
  remaining_arrival_count = atoi(argv[1]);
  tdm_init_worker(TDM_RESTARTABLE);
  tdm_map_region("checksums", tdm_get_worker_count() * sizeof *checksums, (void**)&checksums);
  for (int index = 2, loop_index = 0, finished_loop_count = 0; index < argc; ++index) {
    run_operation(argv[index]);
    if (strcmp(argv[index], "repeat") == 0) index = loop_index;
    if (strcmp(argv[index], "loop") != 0) continue;
    loop_index = index;
    position = positions[finished_loop_count];
    phase = 0;
    if (position->step < kStepCount) continue;
    while (strcmp(argv[index], "repeat") != 0) ++index;
    ++finished_loop_count;
  }
  if (tdm_get_rank() == 1) {
    printf("restart_count %d\nresult %lu %lu\n", tdm_get_restart_count(), checksums[1],
           read_barrier_values());
  }
  return tdm_finalize_worker();
}
