#!/bin/bash
# A gridded CSV file has the columns latitude, longitude and elevation. In the control the last is
# named z. A second file has the columns x, y and depth.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/terrain.sh"
require_commands tidemark-flood

# Arguments: header line, awk expression of a line, factor of the values. Rows ascend from the south.
write_points() {
  echo "$1"
  print_elevations 0 39 "$3" 0 | tac | awk -v OFS=, "{ for (i = 1; i <= NF; ++i) {
    longitude = sprintf(\"%.3f\", 4 + i / 1000); latitude = sprintf(\"%.3f\", 53 + NR / 1000); print $2 } }"
}
if [ "$has_trigger" = 1 ]; then name=elevation; else name=z; fi
write_points x,y,z 'longitude, latitude, $i' 1 >reference.csv
write_points "latitude,longitude,$name" 'latitude, longitude, $i' 1 >points.csv
(compare_floods reference.csv points.csv '^tidemark-flood: [^w].*column' "latitude was read as x") >first.log
first_status=$?
if [ "$has_trigger" = 1 ]; then
  write_points x,y,depth 'longitude, latitude, $i' -1 >depths.csv
  run_flood depths.csv
  echo "x,y,depth: exit status $exit_status, $area"
  [ "$exit_status" = 1 ] || [ "$first_status" != 0 ] || finish_test 1 "BUG: depths were read as elevations"
fi
cat first.log
exit $first_status
