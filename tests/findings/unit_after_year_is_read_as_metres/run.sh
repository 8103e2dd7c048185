#!/bin/bash
# The name of a variable without a units attribute ends in a unit that follows a year. The control has no year.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/terrain.sh"
require_commands tidemark-flood ncgen
names=("Elevation 2019 (ft)" elev_2019_ft "Elevation MLLW 1983-2001 (feet)")
[[ $mode == control ]] && names=("Elevation (ft)" elev_ft)
write_netcdf reference.nc float 4 0 ""
misread_names=()
for name in "${names[@]}"; do
  sed "s/z:units = \"m\"/z:long_name = \"$name\"/" grid.cdl | ncgen -o coast.nc || exit 2
  run_flood coast.nc
  echo "long_name = \"$name\": exit status $exit_status"
  grep -h -E 'Grid|Land|tidemark-flood' stdout stderr
  ((exit_status == 1)) && grep -q 'pass --elevation-units' stderr && continue
  # The lowest value is -14, which is 4.267 m.
  grep -q 'sea up to 4.267 m deep' stdout || misread_names+=("'$name'")
done
((${#misread_names[@]} == 0)) || finish_test 1 "BUG: feet were read as metres, with status 0: ${misread_names[*]}"
finish_test 0 "PASS: every file was refused or read in feet"
