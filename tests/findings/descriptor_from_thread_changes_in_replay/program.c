#include <pthread.h>
#include <string.h>
#include <tidemark/tidemark.h>

#include "scenarios.h"

static void* open_input(void* path) { return fopen(path, "r"); }

int main(int argument_count, char** arguments) {
  tdm_init_worker(0);
  tdm_wait_barrier();
  if (tdm_get_rank() == 1) {
    void* input = NULL;
    if (argument_count > 1 && strcmp(arguments[1], "thread") == 0) {
      pthread_t thread;
      pthread_create(&thread, NULL, open_input, "../input");
      pthread_join(thread, &input);
    } else {
      input = open_input("../input");
    }
    char line[32];
    fgets(line, sizeof line, input);
    fclose(input);
    FILE* output = fopen("output", "w");
    fputs(line, output);
    fclose(output);
    wait_for_script(1);
    printf("result: %s", line);
  }
  return tdm_finalize_worker();
}
