#!/bin/bash
# Each of three nodes reads its own copy of an ASCII grid. Only node 0 has the new version, with a levee.
# In the control all nodes have it.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/terrain.sh"
require_commands tidemark-flood gdal_translate
export TIDEMARK_SECRET=0123456789abcdef0123456789abcdef
write_tile reference.tif 0 39 1 m
awk 'NR == 20 { gsub(/[^ ]+/, 6) } 1' tile.asc >levee.asc
run_flood levee.asc
((exit_status == 0)) || finish_test 2 "NOT REACHED: the raster was refused"

mkdir local
for node in 2 1 0; do
  mkdir disk-$node && cp tile.asc disk-$node
  ((node != 0 && has_trigger)) || cp levee.asc disk-$node/tile.asc
  unshare --mount sh -c 'mount --bind "$0" local && exec "$@"' disk-$node \
    timeout 60 tidemark node --hosts 127.0.0.1,127.0.0.1,127.0.0.1 --node-index $node -- \
    tidemark-flood local/tile.asc --hours 0.5 --layout columns >>job.log 2>&1 &
  process_ids+=($!)
done
wait_for_job
grep -v '^step' job.log
if ((job_status != 0)); then
  ((has_trigger)) && grep -q 'terrain\|raster' job.log && finish_test 0 "PASS: the differing terrains were refused"
  finish_test 2 "NOT REACHED: the job ended with status $job_status"
fi
actual_area=$(awk '$1 == "Land:" { print $2, $3 }' job.log)
[[ $actual_area == "$area" ]] || finish_test 1 "BUG: the flood covers $actual_area instead of $area, with status 0"
finish_test 0 "PASS: the flooded area equals that of the serial run"
