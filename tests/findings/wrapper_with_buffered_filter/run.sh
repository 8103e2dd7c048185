#!/bin/bash
# Workers run as `./program | grep -v debug`. Rank 1's node is killed in step 200 of 300, after a
# second checkpoint. `run.sh control` has the same kill, but passes --line-buffered to grep.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/lines.c"
filter=${FILTER:-"grep -v debug"}
[[ $mode == control ]] && filter+=" --line-buffered"
start_job job.log --nodes 3 --max-replay-time 1 -- sh -c "./program | $filter; true"
wait_until 30 test -e ready || { cat job.log; finish_test 2 "NOT REACHED: no step 200"; }
sleep 1
echo "lines before the kill: $(grep -c '^line' job.log)"
kill_node 1
touch continue
wait_for_job
awk 'BEGIN { for (step = 0; step < 300; ++step) printf "line %d of the solver'\''s output, with a residual of %.12f\n", step, 1 / (step + 1) }' >expected
grep '^tidemark' job.log | cut -c 1-200
grep -v '^tidemark' job.log >actual
echo "job status: $job_status; $(grep -cFxf expected actual) of 300 lines arrived; malformed lines:"
grep -vFxf expected actual | head -3
cmp -s expected actual && ((job_status == 0)) && finish_test 0 "PASS: each line appeared once"
grep -q 'rank 1 is not protected' job.log && finish_test 0 "PASS: rank 1 was reported as unprotected"
diff expected actual | grep '^[0-9]'
finish_test 1 "BUG: the output differs from that of an undisturbed run"
