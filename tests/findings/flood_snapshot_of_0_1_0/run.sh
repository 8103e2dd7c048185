#!/bin/bash
source "$(dirname "$0")/../support/common.sh"
# snapshots/ is from 0.1.0 (commit 404249e): tidemark run --nodes 2 --snapshot-directory snapshots --snapshot-interval 0.5 -- PROGRAM,
# with the program below. That run printed the checksum below. The control resumes with 3 workers instead of 2.
command -v tidemark-flood >/dev/null || finish_test 2 "NOT REACHED: tidemark-flood is missing"
worker_count=2; [[ ${1:-} == control ]] && worker_count=3
cp -r "$source_directory/snapshots" .
timeout 50 tidemark run --nodes 2 --workers $worker_count --resume snapshots -- \
  tidemark-flood "$source_directory/terrain.asc" --units metres --hours 6 --compare-serial </dev/null | tee output.log
[[ ${PIPESTATUS[0]} == 0 ]] && grep -q 245e8323ca9f988a output.log && finish_test 0 "PASS: the job resumed"
finish_test 1 "BUG: the snapshot of 0.1.0 cannot be resumed with its own options"
