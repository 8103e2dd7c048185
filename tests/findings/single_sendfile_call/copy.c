/* Rank 0 copies the file "source" with one call of sendfile(), and with one of copy_file_range().
 */
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

static int copy_file(const char* target_path, int uses_sendfile) {
  struct stat status;
  const int source = open("source", O_RDONLY),
            target = open(target_path, O_WRONLY | O_CREAT | O_TRUNC, 0600);
  if (source < 0 || target < 0 || fstat(source, &status) != 0) return -1;
  const ssize_t size = uses_sendfile
                           ? sendfile(target, source, NULL, status.st_size)
                           : copy_file_range(source, NULL, target, NULL, status.st_size, 0);
  printf("%s: %zd of %ld bytes\n", target_path, size, status.st_size);
  return size < 0 ? -1 : close(source) | close(target);
}

int main(void) {
  tdm_init_worker(0);
  tdm_wait_barrier();
  if (tdm_get_rank() == 0 &&
      (copy_file("sendfile", 1) != 0 || copy_file("copy_file_range", 0) != 0))
    return 3;
  tdm_finalize_worker();
}
