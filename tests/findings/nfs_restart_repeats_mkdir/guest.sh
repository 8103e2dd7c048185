# Rank 2 creates a directory, which all ranks have found absent. Its host loses power before the server has replied.
# In the control, no rank tests for the directory first.
start_caching_site
"${as_user[@]}" mkdir /srv/export/work/tasks
start_nodes job "1 2 3" -- /srv/shared/program "$([[ $mode == control ]] && echo direct || echo probe)"
wait_for_log 'STEP 1$'
sleep 1.5
fsfreeze --freeze /srv/export
sleep 5
power_off_host 3
fsfreeze --unfreeze /srv/export
sleep 1
[[ -d /srv/export/work/tasks/1 ]] || finish_guest "NOT REACHED: the server has not received the call"
wait_for_nodes
((job_status == 0)) || finish_guest "BUG: one crash has ended the job with $job_status"
[[ $result == 1 ]] || finish_guest "BUG: the job has computed $result tasks instead of 1, with status 0"
finish_guest "PASS: the task was computed once"
