#!/bin/bash
# The remark of a unit says in short that the sea floor is negative. The control spells out "negative".
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/terrain.sh"
require_commands tidemark-flood ncgen
units=("m (-ve below MSL)" "m (neg. below MSL)" "m (<0 below sea level)" "m (-ve down)")
[[ $mode == control ]] && units=("m (negative below MSL)")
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
