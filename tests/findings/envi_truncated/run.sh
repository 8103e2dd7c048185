#!/bin/bash
# An ENVI raster that ends after 60% of its bytes must be refused. GDAL returns zeros for the rest.
source "$(dirname "$0")/../support/common.sh"
run_flood() { tidemark-flood --serial --hours 0.5 --elevation-units m "$1" > "$1.log" 2>&1; }
get_flooded_area() { grep '^Land:' "$1.log"; }
{
  printf 'ncols 120\nnrows 90\nxllcorner 500000\nyllcorner 4000000\ncellsize 50\n'
  awk 'BEGIN { for (row = 0; row < 90; row++) { for (column = 0; column < 120; column++) printf "%.2f ", (column - 40) / 8 + 0.03; print "" } }'
} > coast.asc
convert_raster() { gdal_translate -q -a_srs EPSG:32617 "$@" || finish_test 2 "NOT REACHED: gdal_translate $* failed"; }
convert_raster -of ENVI coast.asc coast.dat
run_flood coast.dat || finish_test 2 "NOT REACHED: $(tail -1 coast.dat.log)"
expected=$(get_flooded_area coast.dat)
[ "${1:-}" = control ] && finish_test 0 "PASS: the complete file gives [$expected]"
truncate -s $(($(stat -c %s coast.dat) * 6 / 10)) coast.dat
run_flood coast.dat; status=$?
[ $status = 1 ] && finish_test 0 "PASS: refused: $(tail -1 coast.dat.log)"
finish_test 1 "BUG: expected a refusal; got status $status and [$(get_flooded_area coast.dat)]; the complete file gives [$expected]"
