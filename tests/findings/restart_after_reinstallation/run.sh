#!/bin/bash
source "$(dirname "$0")/../support/common.sh"
compile_program cc -O2 "$support_directory/grid_steps.c" -o steps
# While the job runs, the same tidemark executable is installed again, as by `make install` or a package manager.
installation=$(dirname "$(realpath "$(command -v tidemark)")")/..
mkdir -p prefix/bin; ln -s "$installation/lib" prefix/lib
install "$installation/bin/tidemark" prefix/bin/tidemark
prefix/bin/tidemark run --nodes 3 --run-directory run -- ./steps 1000000 20000 65536 </dev/null >output.log 2>job.log &
wait_until 21 eval "grep -q 'STEP 20' output.log" || finish_test 2 "NOT REACHED: the job did not start"
[[ ${1:-} == control ]] || install "$installation/bin/tidemark" prefix/bin/tidemark
kill_node 1
wait_until 21 eval "grep -q 'copies are complete' job.log" || finish_test 2 "NOT REACHED: the job did not recover"
prefix/bin/tidemark restart --run-directory run --node-index 1; echo "tidemark restart exited with $?"
wait_until 16 eval "grep -q 'node 1 joined' job.log" && finish_test 0 "PASS: node 1 has rejoined"
cat job.log; finish_test 1 "BUG: node 1 has not rejoined"
