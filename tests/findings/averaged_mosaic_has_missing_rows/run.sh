#!/bin/bash
# tidemark-flood reads a VRT that averages an ASCII grid to another cell size. The control uses
# bilinear resampling.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/terrain.sh"
require_commands tidemark-flood gdal_translate gdalbuildvrt

write_tile tile.tif 0 39 1 m
gdal_translate -q -of AAIGrid tile.tif coast.asc || exit 2
if [ "$has_trigger" = 1 ]; then resampling=average; else resampling=bilinear; fi
gdalbuildvrt -q -r "$resampling" -tr 70 70 coast.vrt coast.asc && gdal_translate -q coast.vrt reference.tif || exit 2

# GDAL's resampled values depend slightly on the size of a request, so the areas may differ by 10%.
get_square_metres() { awk '{ print $1 * ($2 ~ /^km/ ? 1e6 : 1) }' <<<"$area"; }
run_flood reference.tif
[ "$exit_status" = 0 ] || finish_test 2 "NOT REACHED: the reference raster was refused"
expected_area=$(get_square_metres)
run_flood coast.vrt
actual_area=$(get_square_metres)
echo "expected: $expected_area m2; actual: $actual_area m2, exit status $exit_status"
awk -v actual="$actual_area" -v expected="$expected_area" 'BEGIN { exit !(actual > 0.9 * expected && actual < 1.1 * expected) }' ||
  finish_test 1 "BUG: the flood of the VRT differs from that of its conversion to GeoTIFF"
finish_test 0 "PASS: the flooded area is that of the reference"
