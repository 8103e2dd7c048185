#include <netcdf.h>
#include <tidemark/tidemark.h>

#include "scenarios.h"

static const char kPath[] = "maps.nc";

int main(void) {
  tdm_init_worker(0);
  int file = -1;
  if (tdm_get_rank() == 1 && nc_create(kPath, NC_NETCDF4, &file) != NC_NOERR) abort();
  tdm_wait_barrier();
  if (tdm_get_rank() == 1) {
    wait_for_script(1);
    if (nc_close(file) != NC_NOERR) abort();
  }
  tdm_wait_barrier();
  if (tdm_get_rank() == 0) printf("result: %s\n", nc_strerror(nc_open(kPath, 0, &file)));
  return tdm_finalize_worker();
}
