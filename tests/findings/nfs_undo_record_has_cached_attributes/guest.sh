# One NFS client changes two files before a snapshot. Another, which has cached their attributes, renames one and changes
# the mode of the other after it. All hosts fail, and the job resumes. The clients cache attributes for 60 s at once,
# as they do by default after some revalidations. In the control they cache none.
mount_options=,actimeo=60
[[ $mode != control ]] || mount_options=,acregmin=0,acregmax=0
lease_seconds=10 start_site 4 6
cd /srv/export/work
mkdir data && echo first >data/series
chown -R 1500:1500 data
job_arguments=(--snapshot-directory /srv/shared/snapshots -- /srv/shared/program)
start_nodes first "1 2 3" "${job_arguments[@]}"
wait_for_log '^started'
run_as_user 1 tidemark snapshot --run-directory /srv/shared/first || finish_guest "NOT REACHED: no snapshot"
run_as_user 1 touch stop
wait_for_log '^renamed'
for host in 1 2 3; do kill_host_processes $host; done
run_as_user 4 rm stop
start_nodes second "4 5 6" --resume /srv/shared/snapshots "${job_arguments[@]}"
wait_for_log 'continuing 3 processes'
restored_mode=$(stat -c %a data/script)
run_as_user 4 sh -c "touch stop; chmod +x stop"
wait_for_nodes
((job_status == 0 && restored_mode == 755)) ||
  finish_guest "BUG: the rollback has restored the mode $restored_mode (expected: 755), and the job has status $job_status"
finish_guest "PASS: the resume is exact"
