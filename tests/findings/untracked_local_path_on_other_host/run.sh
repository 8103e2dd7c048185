#!/bin/bash
# Rank 1 creates a symbolic link on its host's own disk, or writes a file there before `import tidemark`. Its node is
# killed. `run.sh control` kills it too, but the rank writes the file after its initialization.
source "$(dirname "$0")/../support/common.sh"
source "$source_directory/setup.sh"

scenarios=(link write_before_import)
[ "$mode" = control ] && scenarios=(write)
failure_count=0
for scenario in "${scenarios[@]}"; do
  start_nodes "$scenario"
  kill_node 1
  touch stop
  wait
  echo "$scenario: $(grep '^result\|is lost' job.log)"
  grep -q '^result: True\|rank 1 is lost.*local/scratch' job.log || failure_count=$((failure_count + 1))
done
((failure_count == 0)) || finish_test 1 "BUG: in $failure_count jobs, a path that the rank has created is absent on another host"
finish_test 0 "PASS: the path exists, or the job has named it"
