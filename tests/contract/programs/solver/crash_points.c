#include "crash_points.h"

#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/utsname.h>
#include <time.h>

static long (*kernel_entry)(const void* first_argument, const void* second_argument, long number);

// The input log sees only the system calls of code that the dynamic loader has mapped.
__attribute__((constructor)) static void generate_kernel_entry(void) {
  // mov %rdx, %rax; syscall; ret
  static const unsigned char code[] = {0x48, 0x89, 0xd0, 0x0f, 0x05, 0xc3};
  void* page = mmap(NULL, sizeof code, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  memcpy(page, code, sizeof code);
  mprotect(page, sizeof code, PROT_READ | PROT_EXEC);
  *(void**)&kernel_entry = page;
}

static long call_kernel(long number, const void* first_argument, const void* second_argument) {
  return kernel_entry(first_argument, second_argument, number);
}

void reach_crash_point(const char* point) {
  const char* rank = getenv("TIDEMARK_RANK");
  struct utsname host = {0};
  call_kernel(SYS_uname, &host, NULL);
  const long process_id = call_kernel(SYS_getpid, NULL, NULL);
  char path[256];
  char armed_path[256];
  snprintf(path, sizeof path, "/srv/control/passed/%s,%s,%s,%ld", rank, point, host.nodename,
           process_id);
  call_kernel(SYS_mkdir, path, NULL);
  snprintf(armed_path, sizeof armed_path, "/srv/control/armed/%s,%s", rank, point);
  snprintf(path, sizeof path, "/srv/control/held/%s,%s,%s,%ld", rank, point, host.nodename,
           process_id);
  if (call_kernel(SYS_rename, armed_path, path) != 0) return;
  const struct timespec poll_interval = {.tv_nsec = 500000};
  while (call_kernel(SYS_access, path, NULL) == 0) call_kernel(SYS_nanosleep, &poll_interval, NULL);
}

void reach_step_point(const char* name, int step) {
  char point[64];
  snprintf(point, sizeof point, "%s%d", name, step);
  reach_crash_point(point);
}
