#include <pthread.h>
#include <string.h>
#include <sys/stat.h>
#include <tidemark/tidemark.h>

#include "scenarios.h"

static void write_total(const char* path) {
  FILE* file = fopen(path, "w");
  fputs("42\n", file);
  fclose(file);
}

static void* run_writer(void* unused) {
  write_total("local/state/total");
  return unused;
}

/* An absent file means that nothing has been accumulated yet. */
static int read_total(void) {
  int total = 0;
  FILE* file = fopen("local/state/total", "r");
  if (file != NULL && (fscanf(file, "%d", &total) != 1 || fclose(file) != 0)) abort();
  return total;
}

int main(int argument_count, char** arguments) {
  const char* scenario = arguments[argument_count - 1];
  tdm_init_worker(0);
  const int is_writer = tdm_get_rank() == 1;
  if (is_writer && strcmp(scenario, "renamed_directory") == 0) {
    mkdir("local/state.new", 0700);
    write_total("local/state.new/total");
    rename("local/state.new", "local/state");
  } else if (is_writer && strcmp(scenario, "second_thread") == 0) {
    pthread_t thread;
    if (pthread_create(&thread, NULL, run_writer, NULL) || pthread_join(thread, NULL)) abort();
  } else if (is_writer) {
    if (strcmp(scenario, "subprocess_before_write") == 0 && system("true")) abort();
    mkdir("local/state", 0700);
    write_total("local/state/total");
  }
  tdm_wait_barrier();
  wait_for_script(is_writer);
  tdm_wait_barrier();
  if (is_writer && strcmp(scenario, "subprocess_before_read") == 0 && system("true")) abort();
  if (is_writer) printf("result: %d\n", read_total());
  return tdm_finalize_worker();
}
