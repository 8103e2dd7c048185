# After a snapshot, all hosts lose power while rank 0 has an unlinked file open. The job resumes on two other hosts.
# In the control only the processes are killed, so that the client removes the file.
lease_seconds=10 start_site 4 4
options=(--snapshot-directory /srv/shared/snapshots)
start_nodes first "1 2" "${options[@]}" -- /srv/shared/program
wait_for_log '^started'
run_as_user 1 tidemark snapshot --run-directory /srv/shared/first || finish_guest "NOT REACHED: no snapshot"
run_as_user 1 touch stop
wait_for_log '^unlinked'
for host in 1 2; do
  if [[ $mode == control ]]; then kill_host_processes $host; else power_off_host $host; fi
done
run_as_user 3 touch continue
start_nodes second "3 4" "${options[@]}" --resume /srv/shared/snapshots -- /srv/shared/program
wait_for_nodes
grep -q 'is unverified' "$state_directory"/second.*.log && finish_guest "PASS: the job reports that it is unverified"
((job_status == 0)) || finish_guest "BUG: the resumed job has ended with $job_status"
[[ -n $result ]] || finish_guest "NOT REACHED: the job has printed no result"
((result == 0)) || finish_guest "BUG: rmdir fails with errno $result for $(ls -A /srv/export/work/scratch), with status 0"
finish_guest "PASS: the directory is removed"
