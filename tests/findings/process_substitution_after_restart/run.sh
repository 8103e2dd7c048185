#!/bin/bash
# A wrapper passes an input and an output by process substitution, and rank 0 opens both after its
# last step. Its node is killed halfway. The control omits the kill.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/program.c"
seq 1000 | gzip >observations.gz
cat >wrapper.sh <<'END'
./program <(zcat observations.gz) >(gzip >"result.$TIDEMARK_RANK.gz")
exit_status=$?
wait $!
exit $exit_status
END

start_job job.log --nodes 3 -- bash wrapper.sh
wait_until 30 grep -q '^step 50' job.log || finish_test 2 "NOT REACHED: the job did not start"
[ "$mode" = control ] || kill_node 0
wait_for_job
grep -v '^step' job.log
[[ $mode != control && $job_status == 1 ]] && grep -q 'rank 0 is lost.*/dev/fd/' job.log &&
  finish_test 0 "PASS: the job has named the pipe as the cause of its failure"
((job_status == 0)) || finish_test 1 "BUG: the job ended with status $job_status, and did not name the pipe"
echo "result.0.gz has: '$(zcat result.0.gz)'"
grep -qx 'read 1000 observations' job.log && [ "$(zcat result.0.gz)" = 'sum 500500' ] ||
  finish_test 1 "BUG: the input was empty or the result was discarded, with status 0"
finish_test 0 "PASS: the input and the result are complete"
