#include "stop_file.h"

int main(void) {
  tdm_init_worker(0);
  wait_for_stop_file();
  tdm_finalize_worker();
}
