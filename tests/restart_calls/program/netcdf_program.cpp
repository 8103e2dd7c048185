// Appends records to a NetCDF-4 file that stays open. The arguments are call_test_program's.
#include <netcdf.h>

#include <array>
#include <numeric>

#include "restart_calls/program/scenarios.h"

int main(int argument_count, char** arguments) {
  using namespace tidemark::test;
  REQUIRE(argument_count == 4);
  start_harness(arguments[1], arguments[2]);
  take_checkpoint();
  std::array<double, 500> depths{};
  int file = 0;
  int variable = 0;
  std::array<int, 2> dimensions{};
  REQUIRE(nc_create("depth.nc", NC_NETCDF4, &file) == NC_NOERR);
  REQUIRE(nc_def_dim(file, "time", NC_UNLIMITED, &dimensions[0]) == NC_NOERR);
  REQUIRE(nc_def_dim(file, "x", depths.size(), &dimensions[1]) == NC_NOERR);
  REQUIRE(nc_def_var(file, "depth", NC_DOUBLE, 2, dimensions.data(), &variable) == NC_NOERR);
  REQUIRE(nc_def_var_deflate(file, variable, 1, 1, 1) == NC_NOERR);
  for (size_t step = 0; step < 3; ++step) {
    std::iota(depths.begin(), depths.end(), step * 0.25);
    const std::array<size_t, 2> start{step, 0};
    const std::array<size_t, 2> count{1, depths.size()};
    REQUIRE(nc_put_vara_double(file, variable, start.data(), count.data(), depths.data()) == 0);
    REQUIRE(nc_sync(file) == NC_NOERR);
    commit_interval(step);
    if (step == 1) take_checkpoint();
  }
  REQUIRE(nc_close(file) == NC_NOERR);
}
