#!/bin/bash
# Sends SIGKILL to the program of rank 0, as the OOM killer would, while a static destructor writes
# its output. The wrapper script ends with status 0. `control` kills it at the same point under a
# wrapper that passes the program's status on.
source "$(dirname "$0")/../support/common.sh"
compile_program c++ -std=c++20 -O2 "$source_directory/solver.cpp" -o solver
last_command='date >/dev/null'
[ "$1" = control ] && last_command='exit $?'
printf '%s\n' '#!/bin/sh' 'sh -c '\''echo $$ >pid.$TIDEMARK_RANK; exec ./solver'\' "$last_command" >wrapper.sh
chmod +x wrapper.sh
timeout 90 tidemark run --nodes 3 --workers 3 -- ./wrapper.sh 2>errors </dev/null &
job_pid=$!
for _ in $(seq 6000); do [ "$(cat gauges.txt 2>/dev/null | wc -l)" -ge 10 ] && break; sleep 0.01; done
kill -KILL "$(cat pid.0)" || { wait $job_pid; finish_test 2 "NOT REACHED: the program had exited"; }
wait $job_pid
status=$?
cat errors
line_count=$(wc -l <gauges.txt)
if [ $status != 0 ] || [ "$line_count" = 100 ]; then
  finish_test 0 "PASS: status $status with $line_count of 100 records"
fi
finish_test 1 "BUG: status 0 with $line_count of 100 records"
