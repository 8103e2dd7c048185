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

static void write_file(const char* path, const char* text) {
  FILE* file = fopen(path, "w");
  fputs(text, file);
  fclose(file);
}

static void print_file(const char* path) {
  char text[256] = {0};
  read(open(path, O_RDONLY), text, sizeof text - 1);
  printf("result: %s\n", text);
}

int main(int argument_count, char** arguments) {
  tdm_init_worker(0);
  rank = tdm_get_rank();
  tdm_wait_barrier();
  const int is_reader = strcmp(arguments[1], "reader") == 0;
  char text[16] = {0};
  int descriptor = -1;
  if (rank == 0) write_file("data", "AAAAAAAA");
  tdm_wait_barrier();
  if (rank == 1) {
    descriptor = open("data", O_RDWR);
    read(descriptor, text, 4);
  }
  tdm_wait_barrier();
  if (rank == 0) {
    rename("data", "data.1");
    write_file("data", "BBBBBBBB");
  }
  tdm_wait_barrier();
  if (rank == 1) {
    wait_for_script(1);
    if (is_reader) {
      read(descriptor, text + 4, 4);
      printf("result: %s\n", text);
    } else {
      write(descriptor, "xxxx", 4);
    }
    close(descriptor);
  }
  tdm_wait_barrier();
  if (rank == 0 && !is_reader) {
    print_file("data.1");
    print_file("data");
  }
  tdm_finalize_worker();
  return 0;
}
