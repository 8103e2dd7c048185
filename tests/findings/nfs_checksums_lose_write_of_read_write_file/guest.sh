# Three ranks on three NFS clients write records of one file in turn, through read-write descriptors. No process fails.
# The control has the same options, but takes no snapshot, so that its ranks write no undo records.
start_site 4 3
cd /srv/export/work
head -c 16384 /dev/zero | tr '\0' . >records
chown 1500:1500 records
start_nodes first "1 2 3" --snapshot-directory /srv/shared/snapshots -- /srv/shared/program
wait_for_log '^started'
[[ $mode == control ]] || run_as_user 1 tidemark snapshot --run-directory /srv/shared/first ||
  finish_guest "NOT REACHED: no snapshot"
run_as_user 1 touch stop
wait_for_nodes
((job_status == 0)) || finish_guest "NOT REACHED: the job has ended with $job_status"
echo "records:" $(fold -w 1 records | uniq -c)
lost_count=$((12000 - $(tr -d . <records | wc -c)))
((lost_count == 0)) || finish_guest "BUG: $lost_count written bytes have their earlier values, with status 0"
finish_guest "PASS: the file has all records"
