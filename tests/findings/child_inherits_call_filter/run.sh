#!/bin/bash
# Under --replication replay, a worker with 256 MiB of library code starts /bin/true up to 30,000
# times. `run.sh control` passes --restart phases, which installs no system call filter.
source "$(dirname "$0")/../support/common.sh"
ulimit -c 0
printf '.text\n.globl run_kernel\n.type run_kernel, @function\nrun_kernel: ret\n.space 256 << 20\n' |
  cc -shared -Wa,--noexecstack -x assembler - -o libkernel.so || finish_test 2 "NOT REACHED: no library"
compile_program cc -O1 "$source_directory/spawner.c" -o program -L. -lkernel -Wl,-rpath,"$PWD"
job_timeout_seconds=140 start_job job.log --nodes 2 --workers 1 $([[ $mode == control ]] && echo --restart phases || echo --replication replay) -- ./program
wait_for_job
cut -c 1-200 job.log
grep -q 'RESULT.*signal 0$' job.log && finish_test 0 "PASS: no child was killed"
grep -q RESULT job.log && finish_test 1 "BUG: /bin/true was killed in a healthy job"
finish_test 2 "NOT REACHED: no result"
