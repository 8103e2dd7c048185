#!/bin/bash
# A unit's remark begins with the year of a datum. In the control, the year follows a word.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/terrain.sh"
require_commands tidemark-flood ncgen gdal_translate
remark="above MLLW (1983-2001)"
[[ $mode == control ]] && remark="above MLLW (epoch 1983-2001)"
write_netcdf metres.nc float 4 0 ""
sed "s/z:units = \"m\"/:geospatial_vertical_units = \"feet $remark\"/" grid.cdl | ncgen -o global.nc || exit 2
sed "s/z:units = \"m\"/z:units = \"meters $remark\"/" grid.cdl | ncgen -o metres.nc || exit 2
write_tile plain.tif 0 39 4 ""
gdal_translate -q -mo "units=feet $remark" plain.tif converted.tif && gdal_translate -q -of SAGA plain.tif saga.sdat || exit 2
sed -i "s/^UNIT.*/UNIT\t= feet $remark/" saga.sgrd
misread_paths=()
for path in global.nc converted.tif saga.sdat; do
  run_flood $path
  echo "$path: exit status $exit_status"
  grep -h -E 'Grid|tidemark-flood' stdout stderr
  ((exit_status == 1)) && grep -q 'pass --elevation-units' stderr && continue
  # The lowest value is -14, which is 4.267 m.
  grep -q 'sea up to 4.267 m deep' stdout || misread_paths+=($path)
done
((${#misread_paths[@]} == 0)) || finish_test 1 "BUG: feet were read as metres, with status 0: ${misread_paths[*]}"
run_flood metres.nc
grep -q 'sea up to 14 m deep' stdout || { cat stderr; finish_test 1 "BUG: the unit 'meters $remark' was refused"; }
finish_test 0 "PASS: every file was refused or read in its unit"
