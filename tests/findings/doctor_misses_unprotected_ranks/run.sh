#!/bin/bash
# The default checkpoint directory is read-only. `tidemark doctor` checks three hosts. If it has no objection, a
# job on them must survive one crash. `run.sh control` leaves it writable.
source "$(dirname "$0")/../support/common.sh"
build_program "$support_directory/counter_steps.c"
printf '#!/bin/sh\nshift 5\nexec sh -c "$1"\n' >local_ssh && chmod +x local_ssh
health_deadline_seconds=40
if [ "$mode" != control ]; then
  mount -t tmpfs -o ro tmpfs /var/tmp || finish_test 2 "NOT REACHED: no read-only mount"
  unset TMPDIR
fi
options=(--hosts 127.0.0.1,127.0.0.2,127.0.0.3 --ssh-command "$PWD/local_ssh" --membership-directory membership)

timeout 30 tidemark doctor "${options[@]}" >doctor.log 2>&1 </dev/null
doctor_status=$?
cat doctor.log
if grep -qi 'protected\|checkpoint' doctor.log; then
  [ "$mode" != control ] || finish_test 2 "NOT REACHED: no rank is protected on the local disk"
  ((doctor_status == 1)) || finish_test 1 "BUG: doctor reports the cause, but exits with $doctor_status"
  finish_test 0 "PASS: doctor reports the cause, with status $doctor_status"
fi
((doctor_status == 0)) && grep -q 'survives the loss of any one host' doctor.log ||
  finish_test 2 "NOT REACHED: doctor has another objection"

start_job job.log "${options[@]}" --failure-timeout 2 -- ./program
wait_until_healthy 3
kill_node 1
touch continue
wait_for_job
grep -v '^step' job.log | sort -u | cut -c 1-250
((job_status == 0)) || finish_test 1 "BUG: doctor has no objection, but one crash ends the job with $job_status"
finish_test 0 "PASS: the job has survived"
