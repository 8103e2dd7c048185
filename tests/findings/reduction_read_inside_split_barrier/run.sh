#!/bin/bash
# Each step updates half of the cells before a split barrier and the other half inside it. Both
# phases read the previous barrier's reduction. The job is resumed from a snapshot with the same
# options. `run.sh control` runs the second phase before the arrival.
source "$(dirname "$0")/../support/common.sh"
is_inside=1; [[ ${1:-} == control ]] && is_inside=0
compile_program c++ -std=c++20 -O1 "$source_directory/overlap.cpp" -o overlap
expected=$(timeout 40 tidemark run --nodes 2 -- ./overlap $is_inside 0 </dev/null 2>error.log) || {
  grep -q tdm_get_reduction error.log && finish_test 1 "BUG: the call is refused"
  cat error.log; finish_test 2 "NOT REACHED: the uninterrupted job failed"
}
tidemark run --nodes 2 --snapshot-directory snapshots --snapshot-interval 1 -- ./overlap $is_inside 200000 </dev/null 2>job.log &
job_id=$!
until grep -q 'wrote the snapshot' job.log; do
  ((SECONDS < 100)) || finish_test 2 "NOT REACHED: no snapshot"
  sleep 0.1
done
kill $job_id; wait $job_id
actual=$(timeout 40 tidemark run --nodes 2 --resume snapshots -- ./overlap $is_inside 0 </dev/null)
status=$?
echo "uninterrupted: $expected; resumed: $actual, status $status"
[[ $status == 0 && $actual == "$expected" ]] && finish_test 0 "PASS: the results are equal"
finish_test 1 "BUG: the resumed job has another result, or has failed"
