#!/bin/bash
# The .aux.xml file of an XYZ list declares a no-data value, and one more point is NaN or omitted. In the control it has that value.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/terrain.sh"
write_points points.xyz 'x y z' 1 '%s %s %s'
for name in reference terrain; do
  echo '<PAMDataset><PAMRasterBand band="1"><NoDataValue>-99</NoDataValue></PAMRasterBand></PAMDataset>' >$name.xyz.aux.xml
done
awk 'NR == 30 || NR > 1 && $1 > 501000 && $1 < 502000 && $2 > 3298400 { $3 = -99 } 1' points.xyz >reference.xyz
run_flood reference.xyz
((exit_status == 0)) || { cat stderr; finish_test 2 "NOT REACHED: the reference raster was refused"; }
expected_area=$area

sed_commands=('')
((has_trigger)) && sed_commands=('30s/-99/NaN/' 30d)
for sed_command in "${sed_commands[@]}"; do
  sed "$sed_command" reference.xyz >terrain.xyz
  gdalbuildvrt -q mosaic.vrt terrain.xyz || finish_test 2 "NOT REACHED: no mosaic was built"
  for path in terrain.xyz mosaic.vrt; do
    run_flood $path
    [[ $exit_status == 0 && $area == "$expected_area" ]] ||
      finish_test 1 "BUG: after '$sed_command', $path gave '$area' and status $exit_status; expected '$expected_area'"
  done
done
finish_test 0 "PASS: the flooded areas equal that of the reference"
