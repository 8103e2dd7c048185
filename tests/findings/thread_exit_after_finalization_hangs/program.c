/* The initial thread ends with pthread_exit, unless the last argument is "control". */
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <tidemark/tidemark.h>

int main(int argument_count, char** arguments) {
  tdm_init_worker(0);
  tdm_finalize_worker();
  fputs("FINALIZED\n", stderr);
  if (strcmp(arguments[argument_count - 1], "control") != 0) pthread_exit(NULL);
  return 0;
}
