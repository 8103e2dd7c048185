#!/bin/bash
# snapshots/ has the manifest and the parts of a stop of program.c under commit 98936ca6, without the images, the undo
# journal and the runtime. The present build must read its memory, and must leave its processes to the stored runtime.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/program.c"
cp -r "$source_directory/snapshots" . && chmod -R go-w snapshots
runtime_directory=$PWD/snapshots/runtime-$(sed -n 's/^ *"build_id": "\(.*\)".*/\1/p' snapshots/*.manifest)
mkdir -m 700 "$runtime_directory" snapshots/undo
barrier_count=$(sed -n 's/^ *"barrier_count": \([0-9]*\).*/\1/p' snapshots/*.manifest)
resume_job() { timeout -k 10 100 tidemark run --nodes 2 --snapshot-directory snapshots --resume snapshots "$@" 2>&1 </dev/null | tee job.log; }

expected_sum=$((barrier_count * (barrier_count - 1) / 2))
tidemark export snapshots --region counters --dtype int64 --shape 2 --output counters.raw &&
  [[ $(od -An -td8 counters.raw | xargs) == "$expected_sum $expected_sum" ]] || finish_test 1 "BUG: the export fails or differs"

expected_names=$(find snapshots | sort)
resume_job -- ./program
grep -qF "repeat the command with $runtime_directory/bin/tidemark" job.log ||
  finish_test 1 "BUG: the refusal does not name the stored runtime"
[[ $(find snapshots | sort) == "$expected_names" ]] || finish_test 1 "BUG: the refused job has changed the directory"

# Usage: expect_no_recommendation PATTERN
expect_no_recommendation() {
  resume_job -- ./program
  grep -q "$1" job.log && ! grep -q bin/tidemark job.log || finish_test 1 "BUG: the job names a runtime that others can replace"
}
chmod g+w snapshots
expect_no_recommendation 'other users can replace'
chmod g-w snapshots
chown 2002 "$runtime_directory"
expect_no_recommendation 'has owner 2002'

resume_job --ignore-images --snapshot-interval 0.1 -- ./program resumable
grep -qx 'counters 19900 19900' job.log && ! grep -q FAILED job.log || finish_test 1 "BUG: the job does not continue from the memory"
finish_test 0 "PASS: the snapshot of 98936ca6 opens"
