#!/bin/bash
# A wrapper prints through `tee`, and starts a background command under `timeout`. Nothing fails.
# `run.sh control` starts that command without `timeout`.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/program.c"
prefix='timeout 3600'
[ "$mode" = control ] && prefix=
cat >wrapper <<END
exec > >(tee "log.\$TIDEMARK_RANK") 2>&1
$prefix sleep 3600 >/dev/null &
./program
exit \$?
END

job_timeout_seconds=15 start_job job.log --nodes 3 -- bash wrapper
wait_for_job
[ "$(cat log.* | grep -c finished)" = 3 ] || finish_test 2 "NOT REACHED: the ranks did not finish"
[ $job_status = 0 ] || finish_test 1 "BUG: the job did not end with its ranks (status $job_status)"
finish_test 0 "PASS: the job has ended with its ranks"
