# Three ranks on three NFS clients each remove their previous restart directory in each step. No process fails.
# The control has a snapshot directory, but no interval, and so takes no snapshot.
start_site 4 3
cd /srv/export/work
head -c 60M /dev/zero >bathymetry && chown 1500:1500 bathymetry
options=(--snapshot-directory /srv/shared/snapshots)
[[ $mode == control ]] || options+=(--snapshot-interval 1)
start_nodes first "1 2 3" "${options[@]}" -- /srv/shared/program
wait_for_nodes
((job_status == 0)) || finish_guest "BUG: the job has ended with $job_status"
directory_count=$(ls -d restart-* | wc -l)
((directory_count == 3)) || finish_guest "BUG: $directory_count restart directories remain instead of 3, with status 0"
finish_guest "PASS: 3 restart directories remain"
