#!/bin/bash
# Users 2001 and 2002 share a group, and have umask 002. The job of user 2001 stops at a snapshot, and Tidemark is
# upgraded. User 2002 renames the stored runtime, and puts an inert file of their own at its path. The control omits that.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/resume.sh"
umask 002
build_program "$source_directory/solver.c"
user_prefix=(setpriv --reuid=2001 --regid=2000 --clear-groups)
chown -R 2001:2000 .
prefix=$(pkg-config --variable=libdir tidemark)/..
mkdir installation && cp -a "$prefix"/{bin,lib} installation
export PATH=$PWD/installation/bin:$PATH
job_command=(../program)
touch hold/2
start_attempt first
run_to_step 2
request_snapshot --stop
wait_for_job
rm hold/*
echo "another build" >>installation/bin/tidemark

runtime_directory=$(echo snapshots/runtime-*)
[[ $mode == control ]] || setpriv --reuid=2002 --regid=2000 --clear-groups sh -c \
  "mv $runtime_directory snapshots/renamed && mkdir -p $runtime_directory/bin && touch $runtime_directory/bin/tidemark" ||
  finish_test 0 "PASS: another user cannot replace the stored runtime"
resume_job
recommended_path=$(sed -n 's/.*repeat the command with \(.*\/bin\/tidemark\).*/\1/p' resumed.log | head -1)
stat -c '%n: owner %u, mode %a' snapshots $recommended_path
[[ -z $recommended_path || $(stat -c %u "$recommended_path") == 2001 ]] ||
  finish_test 1 "BUG: the job tells user 2001 to execute a file of user 2002"
[[ -n $recommended_path || $mode != control ]] || finish_test 2 "NOT REACHED: the new build does not refuse"
finish_test 0 "PASS: the job recommends no file of another user"
