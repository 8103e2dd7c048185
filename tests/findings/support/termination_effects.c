/* Rank 1 exits after SIGTERM. The words in the argument select the rest:
 *   barrier:  the signal arrives inside a barrier. Otherwise the rank polls for it.
 *   commit:   another barrier precedes the exit.
 *   print, stamp, unlink, append, exit:  the handler prints, reads a clock, removes a file,
 *             appends to a file, or exits.
 *   clock, map:  after the handler, the rank prints a clock reading, or maps a file.
 *   save:     the exit writes 3 to the file whose value is the result.
 *   existing: that file has 7 before.
 *   unread:   the exit writes 3 to a new file that no rank reads.
 *   shared:   the exit flushes a line and a trailer. Rank 2 then writes zeros after that line.
 *   equal:    rank 2 writes the same trailer instead.
 *   header:   the line follows a header of 4 bytes, which rank 2 writes instead.
 *   late:     it does so while rank 1 waits between its flush and its exit.
 *   coarse:   that write leaves the modification time unchanged, as within one tick of the clock.
 *   brief:    rank 2 opens the file only for that write, and rank 0 does not keep it open.
 *   tail:     rank 1 has O_APPEND. */
#include <fcntl.h>
#include <signal.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <tidemark/tidemark.h>
#include <time.h>

#include "scenarios.h"

static const char* scenario;
static volatile sig_atomic_t is_stopping;
static FILE* shared_file;

static int has_word(const char* word) { return strstr(scenario, word) != NULL; }

static long read_clock(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_nsec;
}

static void write_value(const char* path, const char* mode, int value) {
  FILE* const file = fopen(path, mode);
  if (file == NULL || fprintf(file, "%d\n", value) < 0 || fclose(file) != 0) abort();
}

static long read_value(const char* path) {
  char text[16] = "";
  const int descriptor = open(path, O_RDONLY);
  return descriptor >= 0 && read(descriptor, text, sizeof text - 1) > 0 ? atol(text) : 0;
}

static long get_shared_size(void) {
  struct stat status;
  return stat("shared.txt", &status) == 0 ? status.st_size : -1;
}

static void wait_for_path(const char* path) {
  while (access(path, F_OK) != 0) usleep(10000);
}

static void write_after_line(void) {
  while (get_shared_size() == 0 && access(getenv("CONTINUE_PATH"), F_OK) != 0) usleep(100);
  if (has_word("late")) wait_for_path(getenv("CONTINUE_PATH"));
  const off_t offset = has_word("header") ? 0 : 5;
  const int descriptor = has_word("brief") ? open("shared.txt", O_WRONLY) : fileno(shared_file);
  struct stat status;
  if (fstat(descriptor, &status) != 0) abort();
  if (pwrite(descriptor, has_word("equal") ? "end\n" : "\0\0\0", 4, offset) != 4) abort();
  if (has_word("coarse")) futimens(descriptor, (struct timespec[]){status.st_atim, status.st_mtim});
  if (has_word("brief")) close(descriptor);
  if (has_word("late")) write_value("overwritten", "w", 1);
}

static void exit_early(void) {
  if (has_word("save")) write_value("state.txt", "w", 3);
  if (has_word("unread")) write_value("unread.txt", "w", 3);
  if (has_word("shared")) fputs("end\n", shared_file);
  fclose(shared_file);
  if (has_word("late")) puts("flushed"), wait_for_path("overwritten");
  if (has_word("shared")) usleep(300000);
  exit(1);
}

static void handle_termination(int signal_number) {
  if (has_word("stamp")) read_clock();
  if (has_word("print") && write(STDOUT_FILENO, "terminating\n", 12) != 12) abort();
  if (has_word("unlink")) unlink("running.txt");
  if (has_word("append")) write_value("signals.txt", "a", signal_number);
  if (has_word("exit")) exit_early();
  is_stopping = 1;
}

int main(int argument_count, char** arguments) {
  scenario = arguments[argument_count - 1];
  sigaction(SIGTERM, &(struct sigaction){.sa_handler = handle_termination}, NULL);
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  const int descriptor = open(arguments[0], O_RDONLY);
  shared_file = fopen(rank != 1 && has_word("brief") ? "/dev/null" : "shared.txt",
                      rank == 1 && has_word("tail") ? "a" : "w");
  if (descriptor < 0 || shared_file == NULL) abort();
  if (rank == 1) write_value("running.txt", "w", 1);
  if (rank == 1 && has_word("existing")) write_value("state.txt", "w", 7);
  if (has_word("header")) tdm_wait_barrier();
  if (rank == 1 && has_word("header")) fputs("top\n", shared_file), fflush(shared_file);
  if (rank == 1) fputs("line\n", shared_file);
  tdm_wait_barrier();
  if (rank == 0) wait_for_script(1);
  if (rank == 1 && !has_word("barrier")) {
    while (!is_stopping && access(getenv("CONTINUE_PATH"), F_OK) != 0) usleep(10000);
    if (is_stopping) exit_early();
  }
  if (rank == 2 && has_word("shared")) write_after_line();
  tdm_wait_barrier();
  if (rank == 1 && has_word("clock")) printf("clock: %ld\n", read_clock());
  if (has_word("map") && mmap(NULL, 1, PROT_READ, MAP_PRIVATE, descriptor, 0) == MAP_FAILED)
    abort();
  if (has_word("commit")) tdm_wait_barrier();
  if (is_stopping) exit_early();
  fclose(shared_file);
  tdm_wait_barrier();
  if (rank == 1)
    printf("result: %ld\n", has_word("shared") ? get_shared_size() : read_value("state.txt"));
  return tdm_finalize_worker();
}
