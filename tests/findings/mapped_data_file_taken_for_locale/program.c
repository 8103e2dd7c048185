#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
#include <tidemark/tidemark.h>

#include "scenarios.h"

int main(int argument_count, char** arguments) {
  const char* path = arguments[argument_count - 1];
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  int writer = -1;
  long value = 1;
  if (rank == 0) {
    writer = open(path, O_WRONLY | O_CREAT, 0666);
    if (pwrite(writer, &value, sizeof value, 0) < 0) return 1;
  }
  tdm_wait_barrier();
  const int reader = open(path, O_RDONLY);
  const volatile long* mapping = mmap(NULL, sizeof value, PROT_READ, MAP_SHARED, reader, 0);
  close(reader);
  tdm_wait_barrier();
  tdm_wait_barrier();
  wait_for_script(rank == 1);
  tdm_wait_barrier();
  value = 2;
  if (rank == 0 && pwrite(writer, &value, sizeof value, 0) < 0) return 1;
  tdm_wait_barrier();
  if (rank == 1) printf("result: %ld\n", *mapping);
  tdm_finalize_worker();
  return 0;
}
