#!/bin/bash
# The unit of a netCDF variable has a remark that values below sea level are negative.
# The control has remarks without the words "below", "depth" and "down".
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/terrain.sh"
require_commands tidemark-flood ncgen
units=("m (negative below sea level)" "meters above MSL (depths are negative)" "m (+up, -down)")
[[ $mode == control ]] && units=("m (negative at sea)" "meters above MSL" "m (+up)")
write_netcdf reference.nc float 4 0 ""
run_flood reference.nc
((exit_status == 0)) || finish_test 2 "NOT REACHED: the reference raster was refused"
expected_checksum=$(grep Checksum stdout)
misread_units=()
for unit in "${units[@]}"; do
  sed "s/z:units = \"m\"/z:units = \"$unit\"/" grid.cdl | ncgen -o coast.nc || exit 2
  run_flood coast.nc
  echo "units = \"$unit\": exit status $exit_status"
  grep -h -E 'Grid|Land|tidemark-flood' stdout stderr
  ((exit_status == 1 && has_trigger)) && grep -q -E -e '--positive|--elevation-units' stderr && continue
  [[ $exit_status == 0 && $(grep Checksum stdout) == "$expected_checksum" ]] || misread_units+=("'$unit'")
done
((${#misread_units[@]} == 0)) || finish_test 1 "BUG: land and sea were exchanged for the units ${misread_units[*]}"
finish_test 0 "PASS: every file was read as heights, or refused with the cause"
