#!/bin/bash
# One of three hosts is cut off and evicted. A rank then aborts, which ends the job, and the link returns.
# `run.sh control` restores the link, and lets the node rejoin, before the abort.
source "$(dirname "$0")/../support/common.sh"
require_commands etcd nsenter
build_program "$support_directory/counter_steps.c"
ip link add switch type bridge && ip link set switch up || finish_test 2 "NOT REACHED: no bridge"
for index in 1 2 3; do
  unshare --net sleep 1000 &
  until [[ $(readlink /proc/$!/ns/net) != "$(readlink /proc/self/ns/net)" ]]; do sleep 0.02; done
  echo $! >"host-10.66.0.$index"
  ip link add port$index master switch up type veth peer name uplink netns $! || finish_test 2 "NOT REACHED: no veth"
  nsenter -t $! -n sh -c "ip link set lo up; ip address add 10.66.0.$index/24 dev uplink; ip link set uplink up"
done
cat >ssh <<END
while [ ! -e "$PWD/host-\$1" ]; do shift; done
process_id=\$(cat "$PWD/host-\$1"); shift
exec nsenter -t \$process_id -n sh -c "\$*"
END

has_healthy_members() { tidemark status --run-directory run | tr '\n' ' ' | grep -q "members: $1 of.*replication: healthy"; }
has_ended_or_continued() { ! kill -0 "${process_ids[-1]}" || grep -q 'continuing 3 processes' job.log; }

job_timeout_seconds=120 start_job job.log --hosts 10.66.0.1,10.66.0.2,10.66.0.3 --ssh-command "sh $PWD/ssh" --workers 3 \
  --snapshot-directory "$PWD/snapshots" -- "$PWD/program"
health_deadline_seconds=40 wait_until_healthy 3
ip link set port3 nomaster
wait_until 20 grep -q 'all shard copies are complete' job.log || { cat job.log; finish_test 2 "NOT REACHED: no eviction"; }
if [[ $mode == control ]]; then
  ip link set port3 master switch
  wait_until 30 has_healthy_members 3 || finish_test 2 "NOT REACHED: the node has not rejoined"
fi
[[ $(take_snapshot) ]] || finish_test 2 "NOT REACHED: no snapshot"
kill -ABRT $(tidemark status --json --run-directory run | python3 -c 'import json,sys; print(json.load(sys.stdin)["ranks"][0]["process_id"])')
wait_until 20 grep -q 'rank 0.*signal 6' job.log || finish_test 2 "NOT REACHED: no abort"
# After an immediate heal, the evicted node can still learn the result.
sleep 1
ip link set port3 master switch
wait_until 20 has_ended_or_continued || { cat job.log; finish_test 1 "BUG: the launcher runs 20 s after the abort"; }
grep -v '^step' job.log | cut -c 1-250
! grep -q 'falls back' job.log || finish_test 1 "BUG: the launcher has resumed the failed job"
wait_for_job
((job_status == 134)) || finish_test 1 "BUG: the failed job has exited with $job_status"
finish_test 0 "PASS: the job has ended with 134"
