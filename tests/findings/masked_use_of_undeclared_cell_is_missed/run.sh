#!/bin/bash
# A rank compares undeclared cells while it masks FE_INVALID. The control does not mask it.
source "$(dirname "$0")/../support/common.sh"
variants=(flush hold)
[[ $mode == control ]] && variants=(default)
compile_program cc -O1 "$source_directory/program.c" -o program -lm
missed_variants=()
for variant in "${variants[@]}"; do
  rm -rf run
  start_job output --nodes 2 --workers 2 -- ./program "$variant"
  wait_for_job
  cat output
  if ((job_status == 0)); then
    grep -q -x 'RESULT 2079 of 2079' output || missed_variants+=("$variant")
  else
    grep -q FE_INVALID output || finish_test 2 "NOT REACHED: $variant ended with status $job_status"
  fi
done
((${#missed_variants[@]} == 0)) && finish_test 0 "PASS: no job had a wrong count with status 0"
finish_test 1 "BUG: a wrong count with status 0 in the variants: ${missed_variants[*]}"
