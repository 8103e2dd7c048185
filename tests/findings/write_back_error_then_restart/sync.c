/* Rank 1 overwrites one 8-byte record of a file per step, and checks the result of every call. */
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

#define CHECK(condition) \
  ((condition) ? (void)0 : (perror("reported to the program: " #condition), exit(3)))

/* Rank 0 prints `name`, and waits until run.sh has created that file. */
static void wait_for_script(const char* name) {
  tdm_wait_barrier();
  if (tdm_get_rank() == 0) {
    puts(name);
    while (access(name, F_OK) != 0) usleep(20000);
  }
  tdm_wait_barrier();
}

int main(void) {
  tdm_init_worker(0);
  const int is_writer = tdm_get_rank() == 1;
  const int descriptor = is_writer ? open("disk/records", O_WRONLY) : 0;
  CHECK(descriptor >= 0);
  for (int step = 0; step < 4; ++step) {
    char record[16];
    snprintf(record, sizeof record, "step-%d;;", step);
    if (step == 1) wait_for_script("before_error");
    if (is_writer) CHECK(pwrite(descriptor, record, 8, 8 * step) == 8);
    tdm_wait_barrier();
    if (step == 1) wait_for_script("after_error");
  }
  if (is_writer) CHECK(fsync(descriptor) == 0 && close(descriptor) == 0);
  tdm_finalize_worker();
}
