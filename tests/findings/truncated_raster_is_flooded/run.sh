#!/bin/bash
# The spill file of an Erdas Imagine raster, or a GeoPackage, is truncated. The control leaves them complete.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/terrain.sh"
require_commands tidemark-flood gdal_translate
printf 'ncols 290\nnrows 300\nxllcorner 500000\nyllcorner 3270000\ncellsize 100\n' >coast.asc
LC_ALL=C awk 'BEGIN { srand(1); for (cell = 0; cell < 87000; ++cell) print int(rand() * 80) / 4 - 9.75 }' >>coast.asc

flood_raster() {
  timeout 60 tidemark-flood "$1" --serial --hours 0.01 >stdout 2>stderr
  exit_status=$?
  grep -h -E 'Grid|Land|tidemark-flood' stdout stderr | cut -c 1-200
}

flooded_paths=()
# Arguments: the raster's path, the path to truncate, the number of bytes to remove, and options of gdal_translate.
check_truncation() {
  gdal_translate -q -a_srs EPSG:32616 "${@:4}" coast.asc "$1" || exit 2
  flood_raster "$1"
  ((exit_status == 0)) || finish_test 2 "NOT REACHED: the complete $1 was refused"
  local expected_checksum
  expected_checksum=$(grep Checksum stdout)
  ((has_trigger)) && truncate -s "-$3" "$2"
  flood_raster "$1"
  ((exit_status == 1 && has_trigger)) && return
  [[ $exit_status == 0 && $(grep Checksum stdout) == "$expected_checksum" ]] || flooded_paths+=("$2")
}

check_truncation large.img large.ige 200000 -co USE_SPILL=YES
check_truncation coast.gpkg coast.gpkg 5
((${#flooded_paths[@]} == 0)) || finish_test 1 "BUG: these truncated files gave another flood: ${flooded_paths[*]}"
finish_test 0 "PASS: every raster was refused, or gave the flood of the complete one"
