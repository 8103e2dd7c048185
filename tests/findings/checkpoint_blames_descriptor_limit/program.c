/* Runs a command in every tenth step, on a second thread or on the initial one. */
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <tidemark/tidemark.h>

static void* run_command(void* index) {
  // The computation varies the phase of the command relative to the next checkpoint.
  for (volatile int count = 0; count < *(int*)index % 10 * 150000; ++count) continue;
  if (system("true") != 0) abort();
  return NULL;
}

int main(int argument_count, char** arguments) {
  const int uses_thread = strcmp(arguments[argument_count - 1], "trigger") == 0;
  tdm_init_worker(0);
  for (int index = 0; index < 60; ++index) {
    pthread_t thread = 0;
    if (uses_thread) {
      pthread_create(&thread, NULL, run_command, &index);
    } else {
      run_command(&index);
    }
    for (int step = 0; step < 9; ++step) tdm_wait_barrier();
    if (uses_thread) pthread_join(thread, NULL);
    tdm_wait_barrier();
  }
  return tdm_finalize_worker();
}
