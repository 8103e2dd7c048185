#!/bin/bash
# Node 3 crashes and the job recovers. The site's etcd is then restored from a backup that precedes this crash, and node 1
# crashes. In the control, the backup follows the first recovery.
source "$(dirname "$0")/../support/common.sh"
require_commands etcd etcdctl
build_program "$support_directory/counter_steps.c"
endpoint=http://127.0.0.1:23790
start_etcd() {
  etcd --data-dir "$1" --listen-client-urls $endpoint --advertise-client-urls $endpoint >>etcd.log 2>&1 &
  etcd_id=$!
  wait_until 30 etcdctl --endpoints $endpoint put probe 1 || finish_test 2 "NOT REACHED: etcd did not start"
}
save_backup() { etcdctl --endpoints $endpoint snapshot save backup.db &>>etcd.log; }

start_etcd original
job_timeout_seconds=150 health_deadline_seconds=90
start_job job.log --nodes 4 --etcd-endpoints $endpoint --unavailable-timeout 15 -- ./program
wait_until_healthy 4
save_backup
kill_node 3
wait_until_healthy 3
sleep 4
[[ $mode == control ]] && save_backup
kill "$etcd_id"; wait "$etcd_id"
etcdctl snapshot restore backup.db --data-dir restored &>>etcd.log || finish_test 2 "NOT REACHED: no restore"
start_etcd restored
sleep 6
kill_node 1
touch continue
wait_for_job
grep -v '^step' job.log | cut -c 1-250
((job_status == 0)) || finish_test 1 "BUG: one crash ended the job with status $job_status, although etcd was available"
finish_test 0 "PASS: the job survived the crash"
