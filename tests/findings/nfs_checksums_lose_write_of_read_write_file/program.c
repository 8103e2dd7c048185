/* The ranks update the existing file "records", which has one page for each step. They write in
 * turn, with an fsync() and a barrier after each write, and never read the file. */
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <tidemark/tidemark.h>

#include "stop_file.h"

enum { kStepCount = 4, kPageSize = 4096, kRecordSize = 1000 };

int main(void) {
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  tdm_wait_barrier();
  if (rank == 0 && (puts("started") < 0 || fflush(stdout) != 0)) return 3;
  wait_for_stop_file();
  const int file = open("records", O_RDWR);
  char record[kRecordSize];
  memset(record, 'a' + rank, sizeof record);
  for (int step = 0; step < kStepCount; ++step) {
    for (int turn = 0; turn < 3; ++turn) {
      const off_t offset = step * kPageSize + rank * kRecordSize;
      if (rank == (step + turn) % 3 &&
          (pwrite(file, record, sizeof record, offset) != kRecordSize || fsync(file) != 0)) {
        return 3;
      }
      tdm_wait_barrier();
    }
  }
  if (close(file) != 0) return 3;
  return tdm_finalize_worker();
}
