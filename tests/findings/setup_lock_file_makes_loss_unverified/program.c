/* The setup takes and releases a lock of its host, as Python's filelock and open(path, "w") do.
 * With an argument, it does not truncate the empty file. */
#include <fcntl.h>
#include <sys/file.h>

#include "stop_file.h"

int main(int argument_count, char** arguments) {
  (void)arguments;
  const int flags = O_RDWR | O_CREAT | (argument_count > 1 ? 0 : O_TRUNC);
  const int descriptor = open("local/lock", flags, 0644);
  flock(descriptor, LOCK_EX);
  close(descriptor);
  tdm_init_worker(0);
  wait_for_stop_file();
  tdm_finalize_worker();
}
