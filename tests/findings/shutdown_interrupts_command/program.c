/* Rank 1 runs argv[1] with system(). Its handler of SIGTERM sets a flag, or with a second argument
 * creates the file "handled". */
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

static volatile sig_atomic_t is_terminating;

static void set_flag(int signal_number) { is_terminating = 1; }
static void create_file(int signal_number) { close(creat("handled", 0600)); }

int main(int argc, char** argv) {
  signal(SIGTERM, argc > 2 ? create_file : set_flag);
  tdm_init_worker(0);
  tdm_wait_barrier();
  if (tdm_get_rank() == 1) {
    if (system(argv[1]) < 0) return 3;
    while (!is_terminating && access("continue", F_OK) != 0) usleep(20000);
    if (is_terminating) return 128 + SIGTERM;
  }
  return tdm_finalize_worker();
}
