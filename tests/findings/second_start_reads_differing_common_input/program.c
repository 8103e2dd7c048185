/* Rank 3 prints "local/input". On the host with the boot ID in the argument, it never gets there.
 * The output of rank 2 shows that this host has begun the job. */
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

static int has_boot_id(const char* expected_id) {
  char id[64];
  FILE* file = fopen("/proc/sys/kernel/random/boot_id", "r");
  if (file == NULL || fscanf(file, "%63s", id) != 1 || fclose(file) != 0) exit(3);
  return strcmp(id, expected_id) == 0;
}

int main(int argument_count, char** arguments) {
  if (argument_count != 2) return 3;
  int value = 0;
  if (atoi(getenv("TIDEMARK_RANK")) == 3) {
    while (has_boot_id(arguments[1])) sleep(1);
    FILE* file = fopen("local/input", "r");
    if (file == NULL || (value = fgetc(file)) == EOF || fclose(file) != 0) return 3;
  }
  tdm_init_worker(0);
  if (tdm_get_rank() == 2) puts("started");
  if (tdm_get_rank() == 3) printf("RESULT %c\n", value);
  fflush(stdout);
  return tdm_finalize_worker();
}
