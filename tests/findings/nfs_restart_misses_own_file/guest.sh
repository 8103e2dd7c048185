# All ranks find no restart file. Rank 2 then creates that file, reads and replaces it in each step, and its host loses
# power. In the control, no rank tests for the file at its start.
start_caching_site
start_nodes job "1 2 3" -- ../program "$([[ $mode == control ]] && echo total || echo probe)"
wait_for_value 4
power_off_host 3
wait_for_nodes
((job_status != 0)) || [[ -n $result ]] || finish_guest "NOT REACHED: the job has printed no result"
((job_status == 0)) || finish_guest "BUG: one crash has ended the job with $job_status"
[[ $result == 30 && $(read_value) == 30 ]] || finish_guest "BUG: the total is $result instead of 30, with status 0"
finish_guest "PASS: the total is 30"
