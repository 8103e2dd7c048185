#include <errno.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <tidemark/tidemark.h>

#include "scenarios.h"

static void deny_system_call(unsigned number) {
  struct sock_filter code[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0),
                               BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, number, 0, 1),
                               BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EPERM),
                               BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)};
  prctl(PR_SET_NO_NEW_PRIVS, 1L, 0L, 0L, 0L);
  if (prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){4, code}) != 0) abort();
}

int main(int argument_count, char** arguments) {
  tdm_init_worker(0);
  if (strcmp(arguments[argument_count - 1], "clone") == 0) {
    deny_system_call(SYS_clone);
    deny_system_call(SYS_clone3);
  } else {
    deny_system_call(SYS_memfd_create);
  }
  tdm_wait_barrier();
  if (tdm_get_rank() == 1) {
    wait_for_script(1);
    puts("result: finished");
  }
  return tdm_finalize_worker();
}
