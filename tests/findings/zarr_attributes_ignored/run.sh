#!/bin/bash
# A variable of depths with positive="down" is stored as Zarr, as xarray would store it. The control
# reads the netCDF original.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/terrain.sh"
require_commands tidemark-flood ncgen gdalmdimtranslate

write_netcdf reference.nc short 100 0 "z:scale_factor = 0.01;"
write_netcdf depths.nc short -100 0 'z:scale_factor = 0.01; z:positive = "down"; z:long_name = "depth";'
gdalmdimtranslate -q -of Zarr depths.nc depths.zarr && grep -q down depths.zarr/z/.zattrs ||
  finish_test 2 "NOT REACHED: GDAL cannot write Zarr"
if [ "$has_trigger" = 1 ]; then path=depths.zarr; else path=depths.nc; fi
compare_floods reference.nc $path '^tidemark-flood: [^w].*--positive' "the declared depths were read as elevations"
