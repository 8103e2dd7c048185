#!/bin/bash
# `tidemark export --output /dev/stdout` appends a region to a file twice. The control does so through a pipe.
source "$(dirname "$0")/../support/common.sh"
build_program "$support_directory/restartable_steps.c"
start_job job.log --nodes 2 --snapshot-directory snapshots -- ./program
health_deadline_seconds=40
wait_until_healthy 2
[[ -n $(take_snapshot) ]] || finish_test 2 "NOT REACHED: no snapshot"
touch stop
wait_for_job
export_region() { tidemark export snapshots --region values --output "$1"; }
export_region region.bin || finish_test 2 "NOT REACHED: the export has failed"
for attempt in 1 2; do
  if [[ $mode == control ]]; then export_region /dev/stdout | cat; else export_region /dev/stdout; fi >>series.bin ||
    finish_test 1 "BUG: export $attempt has failed"
done
cat region.bin region.bin | cmp - series.bin ||
  finish_test 1 "BUG: two exports of $(wc -c <region.bin) bytes have left $(wc -c <series.bin)"
[[ $mode == control ]] && finish_test 0 "PASS: the file has both exports"
{ echo header >&3; export_region /dev/fd/3; echo footer >&3; } 3>framed.bin
{ echo header; cat region.bin; echo footer; } | cmp - framed.bin || finish_test 1 "BUG: the export has ignored the offset of descriptor 3"
tidemark export snapshots >/dev/full && finish_test 1 "BUG: status 0 although the list of regions was not written"
finish_test 0 "PASS: the file has both exports"
