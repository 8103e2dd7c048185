#!/bin/bash
# The standard output of `tidemark node` is a file on a full disk (/dev/full). The node whose rank's
# result is lost must not exit with 0. `run.sh control` uses `tidemark run`.
source "$(dirname "$0")/../support/common.sh"
compile_program cc -O2 "$source_directory/print.c" -o print
if [[ ${1:-} == control ]]; then
  timeout 100 tidemark run --nodes 2 -- ./print </dev/null >/dev/full
  status=$?
else
  options=(--hosts 127.0.0.1,127.0.0.1 --port $((20000 + RANDOM % 10000)))
  timeout 100 tidemark node "${options[@]}" --node-index 1 -- ./print </dev/null >/dev/full &
  timeout 100 tidemark node "${options[@]}" --node-index 0 -- ./print </dev/null >/dev/full
  status=$?
  wait
fi
((status == 124)) && finish_test 2 "NOT REACHED: timeout"
((status != 0)) && finish_test 0 "PASS: the lost output gives status $status"
finish_test 1 "BUG: the output is lost without a message, and the status is 0"
