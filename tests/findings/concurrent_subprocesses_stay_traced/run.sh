#!/bin/bash
# Threads start and await subprocesses at once, so the tracer ends and starts again among them. Each subprocess must be traced,
# and no child may remain after the last wait.
source "$(dirname "$0")/../support/common.sh"
export TIDEMARK_SECRET=0123456789abcdef0123456789abcdef
compile_program cc -O1 -pthread "$source_directory/program.c" -o program
for index in 0 1 2; do
  timeout -k 10 100 tidemark node --hosts 127.0.0.1,127.0.0.2,127.0.0.3 --node-index $index --run-directory run \
    -- ./program </dev/null >>job.log 2>&1 &
done
wait
cut -c 1-200 job.log
grep -qx 'untraced: 0, has child: 0' job.log || finish_test 1 "BUG: a subprocess had no tracer, or the tracer has remained"
finish_test 0 "PASS: the tracer exists exactly while it is needed"
