# The host of rank 2 loses power while that rank has an unlinked file open. In the control, another host does.
start_caching_site
start_nodes job "1 2 3" -- ../program
wait_for_value 6
power_off_host "$([[ $mode == control ]] && echo 2 || echo 3)"
wait_for_nodes
grep -q 'is unverified' "$state_directory"/job.*.log && finish_guest "PASS: the job reports that it is unverified"
((job_status == 0)) || finish_guest "BUG: one crash has ended the job with $job_status"
[[ -n $result ]] || finish_guest "NOT REACHED: the job has printed no result"
((result == 0)) || finish_guest "BUG: rmdir fails with errno $result for $(ls -A /srv/export/work/scratch), with status 0"
finish_guest "PASS: the directory is removed"
