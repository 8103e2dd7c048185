/* Makes close_range() fail as on Linux before 5.9. Python then closes each descriptor separately,
   as its builds for conda-forge do on every kernel. */
#include <errno.h>

int close_range(unsigned first, unsigned last, int flags) {
  (void)first, (void)last, (void)flags;
  errno = ENOSYS;
  return -1;
}
