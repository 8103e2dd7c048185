# Sourced after common.sh. Writes small rasters, and compares their floods.
has_trigger=1
[ "$mode" = control ] && has_trigger=0

# Prints the elevations of columns FIRST to LAST of a 40 x 30 beach, in metres, as VALUE * FACTOR + OFFSET.
print_elevations() {
  awk -v first="$1" -v last="$2" -v factor="$3" -v offset="$4" 'BEGIN {
    for (row = 0; row < 30; ++row) {
      for (column = first; column <= last; ++column)
        printf "%.6f ", ((15 - row) * 0.25 + column % 3 * 0.25) * factor + offset
      print ""
    }
  }'
}

# Arguments: path, first column, last column, values per metre, unit.
write_tile() {
  printf 'ncols %d\nnrows 30\nxllcorner %d\nyllcorner 3297000\ncellsize 100\n' $(($3 - $2 + 1)) $((500000 + 100 * $2)) >tile.asc
  print_elevations "$2" "$3" "$4" 0 >>tile.asc
  echo "<PAMDataset><PAMRasterBand band=\"1\"><UnitType>$5</UnitType></PAMRasterBand></PAMDataset>" >tile.asc.aux.xml
  gdal_translate -q -a_srs EPSG:32616 -a_nodata none tile.asc "$1" || exit 2
}

# Sets exit_status, and area to the flooded area that tidemark-flood prints.
run_flood() {
  timeout 60 tidemark-flood "$1" --serial --hours 0.5 --output-directory output >stdout 2>stderr
  exit_status=$?
  area=$(awk '$1 == "Land:" { print $2, $3 }' stdout)
}

# Usage: compare_floods REFERENCE_PATH TESTED_PATH REFUSAL_PATTERN BUG_MESSAGE
compare_floods() {
  run_flood "$1"
  [ "$exit_status" = 0 ] || { cat stderr; finish_test 2 "NOT REACHED: the reference raster was refused"; }
  expected_area=$area
  run_flood "$2"
  cat stderr
  echo "expected: $expected_area; actual: $area, exit status $exit_status"
  if [ "$exit_status" = 1 ] && [ "$has_trigger" = 1 ] && grep -q -i -E "$3" stderr; then
    finish_test 0 "PASS: the raster was refused with the cause"
  fi
  if [ "$exit_status" != 0 ] || [ "$area" != "$expected_area" ]; then
    finish_test 1 "BUG: $4"
  fi
  finish_test 0 "PASS: the flooded area equals that of the reference"
}

# Arguments: path, type, values per metre, offset of the stored values, further attributes in CDL.
write_netcdf() {
  cat >grid.cdl <<EOF
netcdf grid {
dimensions: y = 30; x = 40;
variables:
  double x(x); x:units = "m"; x:standard_name = "projection_x_coordinate";
  double y(y); y:units = "m"; y:standard_name = "projection_y_coordinate";
  $2 z(y, x); z:units = "m"; $5
data:
  x = $(seq -s, 500050 100 503950);
  y = $(seq -s, 3299950 -100 3297050);
  z = $(print_elevations 0 39 "$3" "$4" | xargs | sed 's/\.0*\b//g; s/ /, /g');
}
EOF
  ncgen -o "$1" grid.cdl || exit 2
}

# Arguments: path, header, values per metre, and a line's printf format for the strings x, y and z.
write_points() {
  printf '%b\n' "$2" >"$1"
  print_elevations 0 39 "$3" 0 | awk -v line_format="$4\n" '{
    for (column = 1; column <= NF; ++column) printf line_format, 499950 + 100 * column, 3300050 - 100 * NR, $column
  }' >>"$1"
}
