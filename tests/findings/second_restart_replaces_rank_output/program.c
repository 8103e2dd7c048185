/* Usage: program rewrite|append. Rank 0 rewrites the file "result" once the file "request.1"
 * exists, or keeps it open from then on and appends to it at the end. Rank 1 prints a line after
 * each of the files request.0 to request.2. */
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

static int write_result(FILE* file) {
  return file == NULL || fputs("energy=42\nsteps=100\n", file) < 0 || fclose(file) != 0;
}

int main(int argument_count, char** arguments) {
  if (argument_count != 2) return 2;
  const int is_appending = arguments[1][0] == 'a';
  FILE* file = NULL;
  tdm_init_worker(0);
  for (int index = 0; index <= 2; ++index) {
    char path[32];
    snprintf(path, sizeof path, "request.%d", index);
    while (tdm_get_rank() == 0 && access(path, F_OK) != 0) usleep(20000);
    if (tdm_get_rank() == 0 && index == 1 && !is_appending && write_result(fopen("result", "w")))
      return 3;
    tdm_wait_barrier();
    if (tdm_get_rank() == 0 && index == 1 && is_appending) file = fopen("result", "a");
    tdm_wait_barrier();
    if (tdm_get_rank() == 1) printf("request %d\n", index), fflush(stdout);
    tdm_wait_barrier();
  }
  if (tdm_get_rank() == 0 && is_appending && write_result(file)) return 3;
  return tdm_finalize_worker();
}
