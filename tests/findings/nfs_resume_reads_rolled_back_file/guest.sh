# A job takes a snapshot, continues, and is killed. It resumes on the same hosts.
# In the control, the hosts mount NFS again before the resume, which empties their caches.
list_descendants() {
  local process_id child_ids
  for process_id in "$@"; do
    child_ids=$(cat /proc/"$process_id"/task/*/children 2>/dev/null)
    echo $child_ids; list_descendants $child_ids
  done
}
options=(--snapshot-directory /srv/shared/snapshots)
start_caching_site
start_nodes first "1 2 3" "${options[@]}" -- /srv/shared/program total
wait_for_value 1
run_as_user 1 tidemark snapshot --run-directory /srv/shared/first || finish_guest "NOT REACHED: no snapshot"
wait_for_value $(($(read_value) + 3))
kill -KILL $(list_descendants "${node_process_ids[@]}")
wait_for_nodes
((job_status == 137)) && [[ -z $result ]] || finish_guest "NOT REACHED: the first job has ended with $job_status"
if [[ $mode == control ]]; then
  for host in 1 2 3; do run_on_host $host umount -i -l /srv/shared && sleep 1 && mount_shared_directory $host; done
fi
start_nodes second "1 2 3" "${options[@]}" --resume /srv/shared/snapshots -- /srv/shared/program total
wait_for_nodes
((job_status == 0)) || finish_guest "BUG: the resumed job has ended with $job_status"
[[ $result == 30 && $(read_value) == 30 ]] || finish_guest "BUG: the total is $result instead of 30, with status 0"
finish_guest "PASS: the total is 30"
