/* A handler of rank 1 writes a line to a file and to the standard output. The words in the argument
 * select the rest:
 *   barrier, acquire, compute, write:  what the signal interrupts.
 *   alarm, periodic:  a timer sends the signal. Otherwise rank 0 does.
 *   append:  the file has O_APPEND.
 *   flag:    the handler only sets a flag, and the program writes that line. */
#include <fcntl.h>
#include <signal.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/time.h>
#include <tidemark/tidemark.h>

#include "scenarios.h"

static const char* scenario;
static int descriptor;
static volatile sig_atomic_t signal_count;

static int has_word(const char* word) { return strstr(scenario, word) != NULL; }

static void write_line(const char* line) {
  if (write(descriptor, line, strlen(line)) < 0 || write(STDOUT_FILENO, line, strlen(line)) < 0)
    abort();
}

static void handle_signal(int signal_number) {
  signal_count += signal_number != 0;
  if (!has_word("flag")) write_line("handler\n");
}

static void wait_for_size(off_t size) {
  for (struct stat status; stat("lines.txt", &status) != 0 || status.st_size < size;) usleep(10000);
}

int main(int argument_count, char** arguments) {
  scenario = arguments[argument_count - 1];
  const int uses_timer = has_word("alarm") || has_word("periodic");
  signal(uses_timer ? SIGALRM : SIGUSR1, handle_signal);
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  pid_t* process_ids;
  tdm_map_region("process_ids", 4096, (void**)&process_ids);
  process_ids[rank] = getpid();
  descriptor = open("lines.txt", O_WRONLY | O_CREAT | (has_word("append") ? O_APPEND : 0), 0600);
  if (rank == 0) tdm_acquire_lock(0);
  tdm_wait_barrier();
  if (rank == 0) {
    wait_for_size(strlen("before\n"));
    usleep(200000);
    if (!uses_timer) kill(process_ids[1], SIGUSR1);
    if (!has_word("flag")) wait_for_size(strlen("before\nhandler\n"));
    tdm_release_lock(0);
  }
  if (rank == 1) {
    write_line("before\n");
    const struct itimerval setting = {{has_word("periodic") ? 100 : 0}, {1, 0}};
    if (uses_timer) setitimer(ITIMER_REAL, &setting, NULL);
    if (has_word("acquire")) tdm_acquire_lock(0);
    for (long index = 0; has_word("compute") && index < 1000000000 && signal_count == 0;) ++index;
    for (struct stat status = {0};
         has_word("write") && status.st_size <= (off_t)strlen("before\n");) {
      if (pwrite(descriptor, "b", 1, 0) != 1 || fstat(descriptor, &status) != 0) abort();
    }
  }
  if (has_word("barrier")) tdm_wait_barrier();
  if (rank == 1) {
    if (has_word("flag") && signal_count != 0) write_line("handler\n");
    wait_for_size(strlen("before\nhandler\n"));
    write_line("after\n");
  }
  wait_for_script(rank == 1);
  tdm_wait_barrier();
  /* A timer that the restart has left armed expires here. */
  if (uses_timer) usleep(1100000);
  if (rank == 1) printf("result: %d\n", signal_count);
  return tdm_finalize_worker();
}
