#include <fcntl.h>
#include <string.h>
#include <tidemark/tidemark.h>

#include "scenarios.h"

static void copy_input(void) {
  if (system("cp ../input local/input") != 0) abort();
}

/* Returns after a restart, or when the script lets the program continue. */
static void report_restart(void) {
  puts("ready");
  fflush(stdout);
  while (tdm_get_restart_count() == 0 && access(getenv("CONTINUE_PATH"), F_OK) != 0) usleep(10000);
  puts("restarted");
  fflush(stdout);
}

int main(int argument_count, char** arguments) {
  const char* scenario = arguments[argument_count - 1];
  const int is_late = strcmp(scenario, "after_init") == 0;
  const int is_written = strcmp(scenario, "written") == 0;
  if (!is_late && strcmp(scenario, "preinstalled") != 0) copy_input();
  tdm_init_worker(0);
  if (is_late) copy_input();
  const int descriptor = open("local/input", is_late || is_written ? O_RDWR : O_RDONLY);
  tdm_wait_barrier();
  if (tdm_get_rank() == 1) {
    if (strcmp(scenario, "changed_later") == 0) report_restart();
    wait_for_script(1);
    char byte = 0;
    if (read(descriptor, &byte, 1) != 1) abort();
    if (is_written && pwrite(descriptor, "9", 1, 0) != 1) abort();
    printf("result: %c\n", byte);
  }
  return tdm_finalize_worker();
}
