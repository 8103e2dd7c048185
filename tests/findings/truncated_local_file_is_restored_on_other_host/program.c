#include <fcntl.h>
#include <string.h>
#include <sys/mman.h>
#include <tidemark/tidemark.h>

#include "scenarios.h"

static const char kPath[] = "local/pending";

static void clear_file(const char* scenario) {
  const int descriptor = open(kPath, O_RDWR | (strcmp(scenario, "O_TRUNC") == 0 ? O_TRUNC : 0));
  if (strcmp(scenario, "ftruncate") == 0 && ftruncate(descriptor, 0) != 0) abort();
  if (strcmp(scenario, "write") == 0 && write(descriptor, "0", 1) != 1) abort();
  if (strcmp(scenario, "mmap") == 0) {
    char* contents = mmap(NULL, 1, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
    *contents = '0';
    munmap(contents, 1);
  }
  close(descriptor);
}

int main(int argument_count, char** arguments) {
  tdm_init_worker(0);
  if (tdm_get_rank() == 1) clear_file(arguments[argument_count - 1]);
  tdm_wait_barrier();
  wait_for_script(tdm_get_rank() == 1);
  tdm_wait_barrier();
  char digit = '0';
  if (tdm_get_rank() == 1 && read(open(kPath, O_RDONLY), &digit, 1) >= 0) {
    printf("result: %c\n", digit);
  }
  return tdm_finalize_worker();
}
