#!/bin/bash
# Host 2 lacks etcd, so its node fails at once. Its login takes 6 s, and those of the others 8 s.
# In the control, each login is 5 s shorter.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/remote_hosts.sh"
build_program "$support_directory/grid_steps.c"
[[ $mode == control ]] && delay_seconds=1 || delay_seconds=6
cat >remote_tidemark <<END
#!/bin/sh
sleep $delay_seconds
if [ "\$3" = 2 ]; then PATH=/nonexistent; else sleep 2; fi
exec $(command -v tidemark) "\$@"
END
chmod +x remote_tidemark
start_job job.log --hosts 127.0.0.2,127.0.0.3,127.0.0.4,127.0.0.5 --ssh-command "$ssh_command" \
  --remote-executable "$PWD/remote_tidemark" -- ./program 1 1 4096
wait_for_job
cat job.log
grep -q 'node 2: .*etcd' job.log || finish_test 2 "NOT REACHED: node 2 did not fail"
((job_status == 0)) && finish_test 0 "PASS: the job ran without node 2"
finish_test 1 "BUG: the launcher ended the job with status $job_status, although 3 of 4 hosts were usable"
