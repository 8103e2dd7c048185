/* Rank 1 runs "./helper", which writes nothing. */
#include <stdlib.h>

#include "stop_file.h"

int main(void) {
  tdm_init_worker(0);
  if (tdm_get_rank() == 1 && system("./helper") != 0) return 3;
  wait_for_stop_file();
  tdm_finalize_worker();
}
