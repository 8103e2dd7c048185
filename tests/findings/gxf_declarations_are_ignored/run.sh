#!/bin/bash
# An uncompressed GXF grid declares a scale of its values, a coordinate unit or a rotation.
# The control declares the neutral values.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/terrain.sh"
require_commands tidemark-flood

# Arguments: further header lines, values per metre, and the separation of the points.
write_grid() {
  printf '#POINTS\n40\n#ROWS\n30\n#PTSEPARATION\n%s\n#RWSEPARATION\n%s\n' "$3" "$3"
  printf '#XORIGIN\n500050\n#YORIGIN\n3297050\n%b\n#GRID\n' "$1"
  print_elevations 0 39 "$2" 0 | tac | xargs -n 5
} >coast.gxf

ignored_headers=()
# Arguments: those of write_grid, and whether the grid may be flooded like the reference.
check_grid() {
  write_grid "$@"
  run_flood coast.gxf
  echo "$1: exit status $exit_status"
  grep -h -E 'Grid|Land|tidemark-flood' stdout stderr
  ((exit_status == 1 && has_trigger)) && return
  [[ $exit_status == 0 && $4 == true && $area == "$expected_area" ]] || ignored_headers+=("${1%%\\n*}")
}

write_grid '#TITLE\nreference' 1 100
run_flood coast.gxf
((exit_status == 0)) || finish_test 2 "NOT REACHED: the reference raster was refused"
expected_area=$area
if ((has_trigger)); then
  check_grid '#TRANSFORM\n0.25 0' 4 100 true
  check_grid '#UNIT_LENGTH\nft,0.3048' 1 328.0839895 true
  check_grid '#ROTATION\n30' 1 100 false
else
  check_grid '#TRANSFORM\n1 0\n#UNIT_LENGTH\nm,1\n#ROTATION\n0' 1 100 true
fi
((${#ignored_headers[@]} == 0)) || finish_test 1 "BUG: these declarations were ignored: ${ignored_headers[*]}"
finish_test 0 "PASS: every declaration was applied or refused"
