#!/bin/bash
# Each rank terminates and awaits its children before tdm_init_worker. Nothing fails.
# In the control, all nodes have one address.
source "$(dirname "$0")/../support/common.sh"
export OMP_NUM_THREADS=1 TIDEMARK_SECRET=0123456789abcdef0123456789abcdef
select_python
host_list=127.0.0.1,127.0.0.2,127.0.0.3
[[ $mode != control ]] || host_list=127.0.0.1,127.0.0.1,127.0.0.1
for index in 0 1 2; do
  timeout -k 10 60 tidemark node --hosts $host_list --node-index $index --run-directory run \
    -- "$python" "$source_directory/solver.py" </dev/null >>job.log 2>&1 &
done
wait
cut -c 1-200 job.log
(($(grep -c '^child counts' job.log) == 3)) || finish_test 2 "NOT REACHED: the ranks have not finished"
grep -q '^child counts.*[1-9]' job.log && finish_test 1 "BUG: a rank has a child that it has not started, and that ignores SIGTERM"
finish_test 0 "PASS: no child remains"
