#!/bin/bash
# The workers of a two-node job run under gdb, as in docs/guide/diagnosis.md. The process of node 1 pauses for 1.5 s,
# which is below the failure timeout. The control pauses it for 0.3 s.
source "$(dirname "$0")/../support/common.sh"
require_commands gdb
build_program "$support_directory/counter_steps.c"
health_deadline_seconds=40
start_job job.log --nodes 2 -- gdb -q -batch -return-child-result \
  -ex 'handle SIGSEGV SIGBUS nostop noprint pass' -ex 'catch signal SIGSEGV' \
  -ex 'condition 1 (long) $_siginfo._sifields._sigfault.si_addr >> 40 != 0x20' \
  -ex run -ex 'thread apply all backtrace' --args ./program
wait_until_healthy 2
sleep 1
kill -STOP "$(cat run/node-1.pid)"
if [[ $mode == control ]]; then sleep 0.3; else sleep 1.5; fi
kill -CONT "$(cat run/node-1.pid)"
sleep 3
touch continue
wait_for_job
grep "^tidemark:\|SIGSTOP" job.log | cut -c 1-200
grep -q 'evicted node' job.log && finish_test 2 "NOT REACHED: the pause exceeded the failure timeout"
((job_status == 0)) || finish_test 1 "BUG: a short pause ended the job with status $job_status"
finish_test 0 "PASS: the pause only stalled the job"
