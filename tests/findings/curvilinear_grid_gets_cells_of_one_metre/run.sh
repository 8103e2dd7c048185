#!/bin/bash
# A curvilinear netCDF grid has two-dimensional longitudes and latitudes, and x and y only number its cells.
# The control lacks the variables x and y.
source "$(dirname "$0")/../support/common.sh"
require_commands tidemark-flood ncgen

# Prints the awk EXPRESSION for each of the 120 x 40 cells.
print_cells() {
  LC_ALL=C awk "BEGIN { for (row = 0; row < 120; ++row) for (column = 0; column < 40; ++column) print $1 }" | paste -s -d,
}

index_variables='int x(x); int y(y);'
index_values="x = $(seq -s, 0 39); y = $(seq -s, 0 119);"
[[ $mode == control ]] && index_variables='' index_values=''
ncgen -o coast.nc <<EOF || exit 2
netcdf coast {
dimensions: y = 120; x = 40;
variables:
  $index_variables
  double lon(y, x); lon:units = "degrees_east"; lon:standard_name = "longitude";
  double lat(y, x); lat:units = "degrees_north"; lat:standard_name = "latitude";
  float z(y, x); z:units = "m"; z:coordinates = "lon lat";
data:
  $index_values
  lon = $(print_cells '-90 + 0.01 * column + 0.00003 * row * row');
  lat = $(print_cells '29 + 0.01 * row - 0.004 * column');
  z = $(print_cells '(row - 60) / 16');
}
EOF
timeout 60 tidemark-flood coast.nc --serial --hours 0.1 >stdout 2>stderr
exit_status=$?
grep -h -E 'Grid|Land|tidemark-flood' stdout stderr
((exit_status == 0)) && finish_test 1 "BUG: a curvilinear grid with cells of about 1 km was flooded as a regular one"
grep -q curvilinear stderr || finish_test 2 "NOT REACHED: the raster was refused for another cause"
finish_test 0 "PASS: the curvilinear grid was refused"
