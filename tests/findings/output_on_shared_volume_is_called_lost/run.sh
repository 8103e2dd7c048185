#!/bin/bash
# Three containers of one machine have their own root directories, and share a volume that is declared as a common
# directory. Rank 1 has closed an output there when its container is killed. In the control, another one is.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/program.c"
export TIDEMARK_SECRET=0123456789abcdef0123456789abcdef
health_deadline_seconds=60
mkdir volume root
start_container='mount -t tmpfs none root
  for path in /*; do
    if [ -L $path ]; then cp -d $path root/; elif [ -d $path ]; then mkdir root$path && mount --rbind $path root$path; fi
  done
  exec chroot root env -C "$PWD" "$@"'
for index in 0 1 2; do
  unshare --mount sh -c "$start_container" - setsid tidemark node --hosts 127.0.0.1,127.0.0.1,127.0.0.1 \
    --node-index $index --run-directory run --common-directory "$PWD/volume" -- ./program </dev/null >>job.log 2>&1 &
  process_ids+=($!)
done
wait_until_healthy 3
kill_node "$([[ $mode == control ]] && echo 2 || echo 1)"
wait_until_healthy 2
touch stop
wait "${process_ids[0]}"
job_status=$?
cut -c 1-250 job.log
grep -qs 'depth 3' volume/result || finish_test 2 "NOT REACHED: the output is missing"
((job_status == 0)) && finish_test 0 "PASS: the result is exact"
grep -q 'volume/result is only on the earlier' job.log || finish_test 2 "NOT REACHED: the job has ended with $job_status"
finish_test 1 "BUG: the job calls an intact output lost, and ends with $job_status"
