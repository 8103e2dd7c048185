#include <stdio.h>
#include <stdlib.h>
#include <tidemark/tidemark.h>

int main(int argument_count, char** arguments) {
  tdm_init_worker(0);
  printf("child status %d\n", system(arguments[argument_count - 1]));
  return tdm_finalize_worker();
}
