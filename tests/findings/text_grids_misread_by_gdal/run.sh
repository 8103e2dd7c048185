#!/bin/bash
# GRASS, Surfer and GXF text grids that GDAL misreads. The control has plain grids of each format.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/terrain.sh"
require_commands tidemark-flood gdal_translate

write_tile reference.tif 0 39 1 m
grass_header=$'north: 3300000\nsouth: 3297000\neast: 504000\nwest: 500000\nrows: 30\ncols: 40'
surfer_header=$'DSAA\n40 30\n500050 503950\n3297050 3299950\n-4 5'
gxf_header=$(printf '#%s\n%s\n' POINTS 40 ROWS 30 PTSEPARATION 100 RWSEPARATION 100 \
  XORIGIN 500050 YORIGIN 3297050 GRID '')
if [ "$has_trigger" = 1 ]; then
  { echo "$grass_header"; echo "multiplier: 0.01"; print_elevations 0 39 100 0; } >multiplier.txt
  { echo "$grass_header"; print_elevations 0 46 1 0; } >surplus_columns.txt
  { echo "$surfer_header"; print_elevations 0 39 1 0 | tac | sed -E "s/\.?0+ / /g" | tr . ,; } >decimal_comma.txt
  { echo "$gxf_header"; print_elevations 0 39 1 0 | tac | sed -E "s/[^ ]+ *$/missing/" | xargs -n 5; } >word.txt
else
  { echo "$grass_header"; print_elevations 0 39 1 0; } >grass.txt
  { echo "$surfer_header"; print_elevations 0 39 1 0 | tac; } >surfer.txt
  { echo "$gxf_header"; print_elevations 0 39 1 0 | tac | xargs -n 5; } >gxf.txt
fi
run_flood reference.tif
expected_area=$area
misread_paths=()
for path in *.txt; do
  run_flood "$path"
  echo "$path: expected: $expected_area; actual: $area, exit status $exit_status"
  [[ $area == "$expected_area" || $exit_status$has_trigger == 11 ]] || misread_paths+=("$path")
done
((${#misread_paths[@]} == 0)) || finish_test 1 "BUG: another flood with status 0 for ${misread_paths[*]}"
finish_test 0 "PASS: each grid was read correctly or refused"
