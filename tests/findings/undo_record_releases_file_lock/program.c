/* Rank 0 adds 1 to each byte of the file "counters", under an fcntl lock of a write-only
 * descriptor. It prints "locked" after its read, and writes once the file "continue" exists.
 * With an argument, the other ranks then do the same. */
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <tidemark/tidemark.h>

#include "flag_files.h"
#include "stop_file.h"

enum { kCounterCount = 100 };

static void print_line(const char* text) {
  if (puts(text) < 0 || fflush(stdout) != 0) exit(3);
}

static void increment_counters(void) {
  const int writer = open("counters", O_WRONLY);
  const int reader = open("counters", O_RDONLY);
  char counters[kCounterCount];
  if (lockf(writer, F_LOCK, 0) != 0 || read(reader, counters, kCounterCount) != kCounterCount)
    exit(3);
  print_line("locked");
  wait_for_flag_file(".", "continue", 20000);
  for (int index = 0; index < kCounterCount; ++index) {
    ++counters[index];
    if (write(writer, &counters[index], 1) != 1) exit(3);
  }
  if (close(writer) != 0 || close(reader) != 0) exit(3);
}

int main(int argument_count, char** arguments) {
  tdm_init_worker(0);
  tdm_wait_barrier();
  if (tdm_get_rank() == 0) print_line("started");
  wait_for_stop_file();
  if (tdm_get_rank() == 0 || argument_count > 1) increment_counters();
  tdm_finalize_worker();
}
