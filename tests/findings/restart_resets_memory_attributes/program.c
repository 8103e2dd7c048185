#include <string.h>
#include <sys/mman.h>
#include <tidemark/tidemark.h>

#include "scenarios.h"

static void print_flags(const void* address) {
  FILE* file = fopen("/proc/self/smaps", "r");
  if (file == NULL) abort();
  int is_inside = 0;
  for (char line[4096]; fgets(line, sizeof line, file) != NULL;) {
    char* separator;
    const size_t begin = strtoul(line, &separator, 16);
    if (*separator == '-')
      is_inside = begin <= (size_t)address && (size_t)address < strtoul(separator + 1, NULL, 16);
    if (!is_inside || strncmp(line, "VmFlags:", 8) != 0) continue;
    printf("result: MADV_DONTFORK %d, MADV_DONTDUMP %d\n", strstr(line, " dc") != NULL,
           strstr(line, " dd") != NULL);
  }
  fclose(file);
}

int main(void) {
  void* page = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (madvise(page, 4096, MADV_DONTFORK) != 0 || madvise(page, 4096, MADV_DONTDUMP) != 0) abort();
  tdm_init_worker(0);
  tdm_wait_barrier();
  if (tdm_get_rank() == 1) {
    wait_for_script(1);
    print_flags(page);
  }
  return tdm_finalize_worker();
}
