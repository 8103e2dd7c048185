#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <gnu/libc-version.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

#include "rank_failure.h"

static int pipe_ends[2];

static void* read_commands(void* unused) {
  for (char command; read(pipe_ends[0], &command, 1) == 1;) {
  }
  return NULL;
}

int main(int argument_count, char** arguments) {
  if (argument_count > 1 && strcmp(arguments[1], "minor_version") == 0)
    return puts(gnu_get_libc_version() + 2) < 0;
  tdm_init_worker(0);
  pthread_t thread;
  CHECK(pipe(pipe_ends) == 0 && pthread_create(&thread, NULL, read_commands, NULL) == 0);
  usleep(200000);
  pthread_cancel(thread);
  pthread_join(thread, NULL);
  puts("RESULT cancelled");
  fflush(stdout);
  tdm_finalize_worker();
}
