#include <string.h>
#include <sys/socket.h>
#include <tidemark/tidemark.h>

#include "scenarios.h"

enum { kHighDescriptor = 990 };

int main(int argument_count, char** arguments) {
  const int is_reader = strcmp(getenv("TIDEMARK_RANK"), "1") == 0;
  if (is_reader) {
    int ends[2];
    if (strcmp(arguments[1], "pipe") == 0 ? pipe(ends) : socketpair(AF_UNIX, SOCK_STREAM, 0, ends))
      return 2;
    write(ends[1], "data", 4);
    dup2(ends[0], kHighDescriptor);
    close(ends[0]);
    close(ends[1]);
  }
  tdm_init_worker(0);
  tdm_wait_barrier();
  if (is_reader) {
    wait_for_script(1);
    char text[8] = {0};
    read(kHighDescriptor, text, 4);
    printf("result: [%s]\n", text);
  }
  return tdm_finalize_worker();
}
