#!/bin/bash
# Runs a job with --snapshot-directory or --run-directory in a working directory whose name is in
# Latin-1. `run.sh control` uses the same name in UTF-8.
source "$(dirname "$0")/../support/common.sh"
build_program "$support_directory/restartable_steps.c"
directory=$([[ $mode == control ]] && printf 'k\xc3\xbcste' || printf 'k\xfcste')
mkdir "$directory" && cd "$directory" && touch stop || finish_test 2 "NOT REACHED: the file system refuses the name"
failure_count=0
for option in --snapshot-directory --run-directory; do
  timeout 60 tidemark run --nodes 2 $option state -- ../program </dev/null || failure_count=$((failure_count + 1))
done
((failure_count == 0)) && finish_test 0 "PASS: both jobs ran"
finish_test 1 "BUG: $failure_count of 2 jobs did not start"
