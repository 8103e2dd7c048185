/* Rank 1 waits until its host is cut off, and then makes the call that argv[1] selects:
 *   empty_release, writing_release, or empty_arrival.
 * It reports through a syscall instruction, because output through the C library waits for the
 * backup. */
#include <fcntl.h>
#include <string.h>
#include <sys/syscall.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

static long call_kernel(long number, const char* path, long argument) {
  __asm__ volatile("syscall" : "+a"(number) : "D"(path), "S"(argument) : "rcx", "r11", "memory");
  return number;
}

int main(int argc, char** argv) {
  const long node_pid = call_kernel(SYS_getppid, NULL, 0);
  tdm_init_worker(0);
  long* counter;
  tdm_map_region("counter", 8, (void**)&counter);
  for (int step = 0; step < 20; ++step) {
    usleep(50000);
    tdm_acquire_lock(0);
    *counter += 1;
    tdm_release_lock(0);
    tdm_arrive_at_barrier();
    tdm_complete_barrier();
  }
  if (tdm_get_rank() == 1) {
    const int is_arrival = strcmp(argv[1], "empty_arrival") == 0;
    tdm_acquire_lock(0);
    if (strcmp(argv[1], "empty_release") != 0) *counter += 1;
    if (is_arrival) tdm_release_lock(0);
    call_kernel(SYS_mkdir, "ready", 0700);
    while (call_kernel(SYS_access, "disconnected", F_OK) != 0) {
    }
    const tdm_status status = is_arrival ? tdm_arrive_at_barrier() : tdm_release_lock(0);
    if (status == TDM_OK && call_kernel(SYS_getppid, NULL, 0) == node_pid)
      call_kernel(SYS_mkdir, "acknowledged", 0700);
  }
  sleep(100);
  return 0;
}
