/* Rank 1 prints "local/input" at the job's end. */
#include <stdio.h>

#include "stop_file.h"

int main(void) {
  tdm_init_worker(0);
  wait_for_stop_file();
  if (tdm_get_rank() == 1) {
    FILE* file = fopen("local/input", "r");
    if (file == NULL) return 3;
    printf("RESULT %c\n", fgetc(file));
  }
  tdm_finalize_worker();
}
