# Rank 0 replaces a file in each step, and all ranks read it after a barrier. The job takes one snapshot, and nothing
# fails. The control takes no snapshot.
start_caching_site
start_nodes job "1 2 3" --snapshot-directory /srv/shared/snapshots -- ../program publish
wait_for_value 2
if [[ $mode != control ]]; then
  run_as_user 1 tidemark snapshot --run-directory /srv/shared/job || finish_guest "NOT REACHED: no snapshot"
fi
wait_for_nodes
((job_status == 0)) || finish_guest "BUG: the job has ended with $job_status"
[[ $result == 1395 ]] || finish_guest "BUG: the sum is $result instead of 1395, with status 0"
finish_guest "PASS: the sum is 1395"
