#!/bin/bash
# A GeoTIFF of depths declares them by its vertical coordinate system, and --crs names its
# horizontal system. The control omits --crs.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/terrain.sh"
require_commands tidemark-flood gdal_translate

write_tile reference.tif 0 39 1 m
write_tile tile.tif 0 39 -1 m
gdal_translate -q -a_srs EPSG:32616+5715 tile.tif depths.tif
run_flood reference.tif
expected_area=$area
options=()
[ "$has_trigger" = 0 ] || options=(--crs EPSG:32616)
timeout 60 tidemark-flood depths.tif "${options[@]}" --serial --hours 0.5 >stdout 2>stderr
exit_status=$?
area=$(awk '$1 == "Land:" { print $2, $3 }' stdout)
cat stderr
echo "expected: $expected_area; actual: $area, exit status $exit_status"
[ "$exit_status" = 1 ] && grep -q -e --positive stderr && finish_test 0 "PASS: the raster was refused with the cause"
[ "$area" = "$expected_area" ] || finish_test 1 "BUG: the declared depths were read as elevations"
finish_test 0 "PASS: the flooded area equals that of the reference"
