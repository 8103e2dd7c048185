#!/bin/bash
# The cells of an equal-area projection have 100 x 100 m, and so 10,000 m² on the ground.
# The grid is far from the central meridian, and in the control near it.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/terrain.sh"
require_commands tidemark-flood gdal_translate

if [ "$has_trigger" = 1 ]; then west=9200000; else west=0; fi
write_tile tile.tif 0 39 1 m
gdal_translate -q -a_srs ESRI:54008 -a_ullr $west 2453000 $((west + 4000)) 2450000 tile.tif sinusoidal.tif || exit 2
run_flood sinusoidal.tif
cat stderr
[ "$exit_status$has_trigger" = 11 ] && grep -q projection stderr && finish_test 0 "PASS: the raster was refused"
[ "$exit_status" = 0 ] || exit 2
cell_area=$(awk '$1 == "Grid:" { printf "%d", $7 * $9 }' stdout)
((cell_area > 9700 && cell_area < 10300)) || finish_test 1 "BUG: a cell has $cell_area m² instead of 10000"
finish_test 0 "PASS: a cell has $cell_area m²"
