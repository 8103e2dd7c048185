#include <errno.h>
#include <sys/stat.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(void) {
  tdm_init_worker(0);
  tdm_wait_barrier();
  const char* volatile path = (const char*)8;
  if (access(path, F_OK) == 0 || errno != EFAULT) return 3;
  if (mkdir(path, 0700) == 0 || errno != EFAULT) return 3;
  return tdm_finalize_worker();
}
