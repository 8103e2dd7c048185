#!/bin/bash
# The remark of a unit describes a datum that is below sea level. The control does not describe the datum.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/terrain.sh"
require_commands tidemark-flood ncgen
units=("m relative to datum 2 m below MSL" "m above datum 2 m below MSL")
[[ $mode == control ]] && units=("m above chart datum" "m relative to datum")
write_netcdf coast.nc float 4 0 ""
misread_units=()
for unit in "${units[@]}"; do
  sed "s/z:units = \"m\"/z:units = \"$unit\"/" grid.cdl | ncgen -o coast.nc || exit 2
  run_flood coast.nc
  echo "units = \"$unit\": exit status $exit_status"
  grep -h -E 'Grid|tidemark-flood' stdout stderr
  ((exit_status == 1)) && grep -q -e '--positive' -e '--elevation-units' stderr && continue
  grep -q 'sea up to 14 m deep' stdout || misread_units+=("'$unit'")
done
((${#misread_units[@]} == 0)) || finish_test 1 "BUG: the elevations were negated, with status 0: ${misread_units[*]}"
finish_test 0 "PASS: every file was refused or read with its sign"
