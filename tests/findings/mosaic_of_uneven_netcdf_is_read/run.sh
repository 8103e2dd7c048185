#!/bin/bash
# The source of a VRT has six rows that are 10 m instead of 100 m apart. In the control all are evenly spaced.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/terrain.sh"
write_netcdf reference.nc short 4 0 ''
if ((has_trigger)); then
  northings=$(seq -s, 3299950 -100 3299450),$(seq -s, 3299440 -10 3299390),$(seq -s, 3299290 -100 3297590)
  sed -i "s/^  y = 3299950.*/  y = $northings;/" grid.cdl
fi
ncgen -o source.nc grid.cdl && gdalbuildvrt -q mosaic.vrt source.nc || finish_test 2 "NOT REACHED: no mosaic was built"
compare_floods reference.nc mosaic.vrt 'not evenly spaced' "an uneven grid was read as a regular one"
