#!/bin/bash
# job.sbatch gets one of its variables through `sbatch --export=NAME=VALUE`. The control adds ALL to that list.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/slurm.sh"
build_program "$support_directory/restartable_steps.c"
touch stop
# Slurm gives such a job the user's login environment, for which this script stands in.
cat >login.sbatch <<END
#!/bin/bash
export PATH=${PATH@Q} HOME=${PWD@Q} TMPDIR=${PWD@Q}
exec bash ${batch_script@Q} ./program
END
export_list=WORKERS_PER_NODE=2
[[ $mode == control ]] && export_list=ALL,$export_list
start_slurm || finish_test 2 "NOT REACHED: Slurm does not start"
# The other variables keep the nodes' files in this directory.
timeout 80 sbatch --wait --export="$export_list,HOME,TMPDIR" --nodes=3 --no-kill --time=60 --output=job.out login.sbatch
job_status=$?
cat job.out || finish_test 2 "NOT REACHED: the job did not run"
((job_status == 0)) && grep -q finished job.out && finish_test 0 "PASS: the job has finished"
finish_test 1 "BUG: the job has status $job_status, and no node has started"
