# Three ranks on three NFS clients overwrite disjoint strips of four files. No process fails.
# The control has the same options, but takes no snapshot, so that its ranks write no undo records.
start_site 4 3
cd /srv/export/work
for step in 0 1 2 3; do head -c 30000 /dev/zero | tr '\0' . >field-$step; done
chown 1500:1500 field-*
start_nodes first "1 2 3" --snapshot-directory /srv/shared/snapshots -- /srv/shared/program
wait_for_log '^started'
[[ $mode == control ]] || run_as_user 1 tidemark snapshot --run-directory /srv/shared/first ||
  finish_guest "NOT REACHED: no snapshot"
run_as_user 1 touch stop
wait_for_nodes
((job_status == 0)) || finish_guest "NOT REACHED: the job has ended with $job_status"
for step in 0 1 2 3; do echo "field-$step:" $(fold -w 1 field-$step | uniq -c); done
lost_count=$(cat field-* | tr -cd . | wc -c)
((lost_count == 0)) || finish_guest "BUG: $lost_count written bytes have their earlier values, with status 0"
finish_guest "PASS: the files have all strips"
