#!/bin/bash
# Rank 0 copies its input, which is binary data, to its standard output. In the control the last byte is a newline.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/program.c"
export TIDEMARK_SECRET=$(head -c 32 /dev/urandom | base64)
seq 10000 | gzip >expected
[[ $mode == control ]] && echo >>expected
for command in "run --nodes 2" "node --hosts 127.0.0.1 --node-index 0 --replicas 1"; do
  timeout 60 tidemark $command -- ./program <expected >actual || finish_test 2 "NOT REACHED: tidemark $command has failed"
  cmp expected actual || finish_test 1 "BUG: tidemark $command wrote $(wc -c <actual) bytes instead of $(wc -c <expected)"
done
finish_test 0 "PASS: the output is exact"
