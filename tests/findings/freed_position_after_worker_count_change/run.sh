#!/bin/bash
# An ensemble runs its members one after another. Each member's step loop has the position "steps",
# which is freed when the member ends. The job has a snapshot from the end of member 0, and is
# resumed with 3 workers instead of 4. `run.sh control` resumes with 4.
source "$(dirname "$0")/../support/common.sh"
resumed_worker_count=3; [[ ${1:-} == control ]] && resumed_worker_count=4
compile_program c++ -std=c++20 -O1 "$source_directory/ensemble.cpp" -o ensemble
expected=$(timeout 40 tidemark run --nodes 3 --workers $resumed_worker_count -- ./ensemble 0 </dev/null)
[[ $expected == "sum 144000" ]] || finish_test 2 "NOT REACHED: the uninterrupted job printed '$expected'"
tidemark run --nodes 2 --workers 4 --run-directory run --snapshot-directory snapshots -- ./ensemble 150000 </dev/null &
job_id=$!
until tidemark status --run-directory run 2>/dev/null | grep -q '^progress: '; do
  ((SECONDS < 90)) || finish_test 2 "NOT REACHED: the job did not start"
  sleep 0.2
done
timeout 40 tidemark snapshot --run-directory run | grep 'barrier 1:' || finish_test 2 "NOT REACHED: no snapshot of barrier 1"
kill $job_id; wait $job_id
for attempt in 1 2 3 4 5; do
  actual=$(timeout 15 tidemark run --nodes 3 --workers $resumed_worker_count --resume snapshots -- ./ensemble 0 </dev/null 2>error.log)
  status=$?
  echo "resumed with $resumed_worker_count workers: status $status, '$actual', expected '$expected'"; head -3 error.log
  [[ $status == 0 && $actual == "$expected" ]] && continue
  is_wrong=1
  [[ $status == 0 ]] && finish_test 1 "BUG: wrong result with status 0"
done
[[ -n ${is_wrong:-} ]] && finish_test 1 "BUG: the resumed job fails"
finish_test 0 "PASS: the resumed job has the expected result"
