/* Usage: program jacobi|early_advance|reduction|control SNAPSHOT_POINT
 * A resumable Jacobi iteration. Its first barrier commits only `next`, which a repetition of the
 * step computes again from unchanged cells. With early_advance, a step has one barrier, which
 * commits both the step's end and its writes. The control puts the first barrier in a phase.
 * With reduction, it does so too, and has a further barrier that commits only a contribution.
 * Before barrier SNAPSHOT_POINT, rank 0 waits while the file "hold" exists. */
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

enum { kCellCount = 3, kStepCount = 6 };

static int snapshot_point;

static void pass_barrier(int point) {
  while (point == snapshot_point && tdm_get_rank() == 0 && access("hold", F_OK) == 0) {
    puts("HOLDING"), fflush(stdout), usleep(50000);
  }
  tdm_wait_barrier();
}

int main(int argument_count, char** arguments) {
  if (argument_count != 3) return 2;
  snapshot_point = atoi(arguments[2]);
  tdm_init_worker(TDM_RESUMABLE);
  const int rank = tdm_get_rank();
  long* cells = NULL;
  tdm_map_region("cells", 2 * kCellCount * sizeof(long), (void**)&cells);
  long* const next = cells + kCellCount;
  tdm_position* position = NULL;
  tdm_map_position("position", &position);
  while (position->step < kStepCount) {
    const int step = (int)position->step;
    if (strcmp(arguments[1], "early_advance") == 0) {
      tdm_advance_step(position);
      cells[rank] = 3 * cells[rank] + rank + 1;
    } else {
      int should_run = 1;
      if (strcmp(arguments[1], "jacobi") != 0) tdm_begin_phase(position, 0, &should_run);
      if (should_run) {
        next[rank] = 2 * cells[rank] + cells[(rank + 1) % kCellCount] + rank + 1;
        pass_barrier(2 * step);
      }
      if (strcmp(arguments[1], "reduction") == 0) {
        tdm_contribute_value(0, TDM_MAXIMUM, (double)next[rank]);
        pass_barrier(100 + step);
      }
      cells[rank] = next[rank];
      tdm_advance_step(position);
    }
    pass_barrier(2 * step + 1);
  }
  if (rank == 0) printf("RESULT %ld %ld %ld\n", cells[0], cells[1], cells[2]);
  return tdm_finalize_worker();
}
