#!/bin/bash
# Three of five hosts crash after a snapshot, with every copy of two shards. Two hosts remain, so the launcher must fall
# back to the snapshot. `run.sh control` crashes two hosts.
source "$(dirname "$0")/../support/common.sh"
build_program "$support_directory/counter_steps.c"
printf '#!/bin/sh\nshift 5\nexec sh -c "$1"\n' >local_ssh && chmod +x local_ssh
health_deadline_seconds=30

start_job job.log --hosts 127.0.0.1,127.0.0.2,127.0.0.3,127.0.0.4,127.0.0.5 --ssh-command "$PWD/local_ssh" \
  --membership-directory membership --snapshot-directory snapshots --unavailable-timeout 4 --start-timeout 15 -- ./program
wait_until_healthy 5
[ -n "$(take_snapshot)" ] || finish_test 2 "NOT REACHED: no snapshot"
groups=("-$(cat run/node-0.pid)" "-$(cat run/node-1.pid)")
[ "$mode" = control ] || groups+=("-$(cat run/node-2.pid)")
kill -STOP -- "${groups[@]}"
kill -KILL -- "${groups[@]}"
touch continue
wait_for_job
grep -v '^step' job.log | sort -u | cut -c 1-250
grep -q 'falls back' job.log || finish_test 1 "BUG: no fallback, and the status is $job_status"
((job_status == 0)) || finish_test 1 "BUG: the status after the fallback is $job_status"
finish_test 0 "PASS: the job has fallen back and finished"
