#!/bin/bash
# A job warns at its start if a survivor may lack descriptors, and is silent under a sufficient limit.
source "$(dirname "$0")/../support/common.sh"
count_warnings() {
  (ulimit -n "$1" && timeout 60 tidemark run --nodes 2 --workers 16 -- true 2>&1 </dev/null) | tee -a job.log |
    grep -c 'runs 16 workers and needs up to [0-9]* open files, but ulimit -Hn is'
}
counts="$(count_warnings 250) $(count_warnings 1024)"
cat job.log
[ "$counts" = "1 0" ] || finish_test 1 "BUG: the two jobs have printed $counts warnings"
finish_test 0 "PASS: only the job with too few descriptors warns"
