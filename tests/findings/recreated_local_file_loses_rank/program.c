#include <netcdf.h>
#include <string.h>
#include <tidemark/tidemark.h>

#include "scenarios.h"

/* Replaces the rank's file on the local disk, and reads nothing from it. */
static int write_file(int format) {
  char path[32];
  snprintf(path, sizeof path, "local/%d.nc", (int)tdm_get_rank());
  int file_id = 0;
  const int status = nc_create(path, NC_CLOBBER | format, &file_id);
  return status != NC_NOERR ? status : nc_close(file_id);
}

int main(int argument_count, char** arguments) {
  const int format = argument_count > 1 && strcmp(arguments[1], "hdf5") == 0 ? NC_NETCDF4 : 0;
  tdm_init_worker(0);
  write_file(format);
  tdm_wait_barrier();
  wait_for_script(tdm_get_rank() == 1);
  printf("result: %d\n", write_file(format));
  return tdm_finalize_worker();
}
