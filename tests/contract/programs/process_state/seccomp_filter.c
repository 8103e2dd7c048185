// Denies itself the call that the variant names: `memfd_create` or `getresuid`.
#include <errno.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "feature.h"

static unsigned get_call_number(void) {
  return is_variant("getresuid") ? SYS_getresuid : SYS_memfd_create;
}

void start_rank(void) {
  struct sock_filter code[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0),
                               BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, get_call_number(), 0, 1),
                               BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EDOM),
                               BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)};
  REQUIRE(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){4, code}) == 0);
}

void finish_rank(void) { REQUIRE(syscall(get_call_number(), NULL, 0) < 0 && errno == EDOM); }
