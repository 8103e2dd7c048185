#!/bin/bash
# A wrapper redirects its output to a file, runs the program, and prints a last line. Rank 0's node
# is killed halfway. The control omits the kill.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/program.c"
cat >wrapper.sh <<'END'
exec >"output.$TIDEMARK_RANK"
echo "starting"
./program
echo "the program has finished with status $?"
END
{ echo starting; seq -f 'result %g' 0 99; echo "the program has finished with status 0"; } >expected

start_job job.log --nodes 3 -- sh wrapper.sh
wait_until 30 grep -q '^result 50' output.0 || finish_test 2 "NOT REACHED: the job did not start"
[ "$mode" = control ] || kill_node 0
wait_for_job
cat job.log
[ "$job_status" = 0 ] || finish_test 1 "BUG: the job ended with status $job_status"
diff expected output.0 || finish_test 1 "BUG: the wrapper's last line has overwritten results, with status 0"
finish_test 0 "PASS: the output is complete"
