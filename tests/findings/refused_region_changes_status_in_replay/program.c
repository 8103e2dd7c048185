/* Rank 1 reduces a size until the call argv[1] no longer fails with TDM_ERROR_OUT_OF_MEMORY. It
 * then waits for the file "continue" before its next commit. */
#include <stdio.h>
#include <string.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

static tdm_status request_memory(const char* call_name, size_t size) {
  void* address;
  if (strcmp(call_name, "tdm_map_region") == 0) return tdm_map_region("grid", size, &address);
  return tdm_allocate_memory(size, &address);
}

int main(int argc, char** argv) {
  if (argc != 2 || tdm_init_worker(TDM_RETURN_ERRORS) != TDM_OK) return 2;
  if (strcmp(argv[1], "tdm_allocate_memory") == 0 && tdm_get_rank() == 1) {
    /* The next allocation must extend the arena. */
    if (tdm_map_heap(200 << 20) != TDM_OK || request_memory(argv[1], 190 << 20) != TDM_OK) return 2;
  }
  tdm_wait_barrier();
  if (tdm_get_rank() == 1) {
    size_t size = (size_t)1 << 30;
    int refusal_count = 0;
    tdm_status status;
    for (; (status = request_memory(argv[1], size)) == TDM_ERROR_OUT_OF_MEMORY; size /= 16)
      ++refusal_count;
    if (status != TDM_OK) {
      fprintf(stderr, "status %d: %s\n", status, tdm_get_error_message());
      return 3;
    }
    printf("refusal_count %d\n", refusal_count), fflush(stdout);
    while (access("continue", F_OK) != 0) usleep(20000);
  }
  return tdm_finalize_worker();
}
