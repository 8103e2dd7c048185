#!/bin/bash
source "$(dirname "$0")/../support/common.sh"
compile_program cc -O2 "$support_directory/grid_steps.c" -o steps
# The control has a limit that suffices by the table in docs/reference/memory.md.
if [[ ${1:-} == control ]]; then ulimit -v 8000000; else ulimit -v 3300000; fi
tidemark doctor --nodes 2 --grid-size 1G </dev/null || finish_test 0 "PASS: doctor has refused the limit"
timeout 100 tidemark run --nodes 2 -- ./steps 3 0 $((1 << 30)) </dev/null 2>job.log && finish_test 0 "PASS: doctor passed, and the job ran"
grep 'ulimit -v' job.log || { cat job.log; finish_test 2 "NOT REACHED: the job failed for another reason"; }
finish_test 1 "BUG: doctor passed, but the job failed for ulimit -v"
