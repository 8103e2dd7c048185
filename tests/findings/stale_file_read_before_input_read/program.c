/* Under a lock, rank 0 reads a file and its standard input, and copies the file's byte to shared
 * memory. Rank 1 changes the file under that lock, and notes whether the copy precedes it. */
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <tidemark/tidemark.h>

#include "flag_files.h"

int main(void) {
  enum { kSize = 64 << 20 };
  tdm_init_worker(0);
  char *bytes, *is_copied_first;
  tdm_map_region("bytes", kSize, (void**)&bytes);
  tdm_map_region("order", 1, (void**)&is_copied_first);
  if (tdm_get_rank() == 2) memset(bytes, 1, kSize);
  tdm_wait_barrier();
  tdm_wait_barrier();
  if (tdm_get_rank() == 0) {
    long sum = 0;
    for (long index = 0; index < kSize; index += 4096) sum += bytes[index];
    printf("ready %ld\n", sum), fflush(stdout);
    char value = 0, input = 0;
    tdm_acquire_lock(0);
    const int file = open("value", O_RDONLY);
    if (read(file, &value, 1) != 1 || close(file) != 0 || read(0, &input, 1) != 1) return 3;
    for (long index = 0; index < kSize; index += 16) bytes[index] = (char)rand();
    bytes[0] = value;
    tdm_release_lock(0);
  } else if (tdm_get_rank() == 1) {
    wait_for_flag_file(".", "change", 20000);
    tdm_acquire_lock(0);
    const int file = open("value", O_WRONLY);
    if (write(file, "b", 1) != 1 || close(file) != 0) return 3;
    *is_copied_first = bytes[0] != 1;
    tdm_release_lock(0);
  }
  tdm_wait_barrier();
  if (tdm_get_rank() == 3) printf("copy %c, expected %c\n", bytes[0], *is_copied_first ? 'a' : 'b');
  return tdm_finalize_worker();
}
