#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

#include "scenarios.h"

static int rank;

static void print_file(const char* path) {
  char text[256] = {0};
  read(open(path, O_RDONLY), text, sizeof text - 1);
  printf("result: %s\n", text);
}

int main(int argument_count, char** arguments) {
  tdm_init_worker(0);
  rank = tdm_get_rank();
  tdm_wait_barrier();
  if (rank == 1) {
    int descriptor;
    if (strcmp(arguments[1], "overwrite") == 0) {
      descriptor = open("output", O_WRONLY | O_CREAT, 0666);
      write(descriptor, "count=?;row;", 12);
      FILE* header = fopen("output", "r+");
      fputs("count=1;", header);
      fflush(header);
      fsync(fileno(header));
      fclose(header);
    } else {
      descriptor = open("output", O_WRONLY | O_CREAT | O_APPEND, 0666);
      write(descriptor, "obsolete;", 9);
      if (strcmp(arguments[1], "truncate") == 0) {
        truncate("output", 0);
      } else {
        fclose(fopen("output", "w"));
      }
      write(descriptor, "new;", 4);
    }
    wait_for_script(1);
    close(descriptor);
  }
  tdm_wait_barrier();
  if (rank == 0) print_file("output");
  tdm_finalize_worker();
  return 0;
}
