#!/bin/bash
# Rank 1 has published three files from TMPDIR with shutil when its host is lost. In the control, another host is lost.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/own_disks.sh"
host_list=127.0.0.1,127.0.0.2,127.0.0.3
select_python
mkdir disk-{0,1,2}/{tmp,results}
# Only the nodes get this TMPDIR, which exists in their mount namespaces.
unshare() { TMPDIR=$work_directory/local/tmp command unshare "$@"; }
prepare_host_loss() {
  wait_until 30 grep -q READY job.log || finish_test 2 "NOT REACHED: rank 1 has not written its files"
}
run_job_with_lost_host "$([[ $mode == control ]] && echo 2 || echo 1)" --common-directory "$PWD/local" -- "$python" "$source_directory/solver.py"
((job_status == 0)) || finish_test 1 "BUG: the job has ended with $job_status"
actual=$(echo $(cat disk-*/results/{copy,copy2,move}; stat -c %a disk-*/results/{copy,copy2,move}; stat -c %Y disk-*/results/{copy2,move}))
expected='depth depth depth 640 640 640 1000000000 1000000000'
[[ $actual == "$expected" ]] || finish_test 1 "BUG: the contents, modes and times are '$actual'; expected '$expected'"
finish_test 0 "PASS: the outputs have their contents, modes and times"
