#!/bin/bash
# An administrator installs Tidemark outside /usr, and a user's Python job stops at a snapshot. An upgrade replaces the
# executable, the library and the Python package. The user resumes with the stored runtime, as the refusal says.
# The control's upgrade leaves the Python package unchanged.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/resume.sh"
select_python
unset PYTHONDONTWRITEBYTECODE
user_prefix=(setpriv --reuid=2001 --regid=2000 --clear-groups)
chown -R 2001:2000 .
prefix=$(pkg-config --variable=libdir tidemark)/..
mkdir -p installation/share && cp -a "$prefix"/{bin,lib} installation && cp -a "$prefix/share/tidemark" installation/share
find installation -name __pycache__ -prune -exec rm -r {} +
package_path=$PWD/installation/share/tidemark/python
export PATH=$PWD/installation/bin:$PATH PYTHONPATH=$package_path:$support_directory
job_command=("$python" "$source_directory/solver.py")
touch hold/2
start_attempt first
run_to_step 2
request_snapshot --stop
wait_for_job
rm hold/*

upgraded_paths=(installation/bin/tidemark "$(realpath installation/lib/libtidemark.so.0)")
[[ $mode == control ]] || upgraded_paths+=("$package_path"/tidemark/*.py)
for path in "${upgraded_paths[@]}"; do
  cp -p "$path" "$path.new" && echo "# another build" >>"$path.new" && mv "$path.new" "$path"
done
resume_job refused
grep -q 'repeat the command with .*runtime-' refused.log || finish_test 2 "NOT REACHED: the new build does not refuse"
PATH=$(echo "$PWD"/snapshots/runtime-*/bin):$PATH
resume_job
((job_status == 0)) || finish_test 1 "BUG: the job ends with $job_status under its stored runtime"
[[ $(xargs <work/output) == "1 2 3 4 5 6" ]] || finish_test 1 "BUG: the output is wrong"
finish_test 0 "PASS: the stored runtime has continued the job exactly"
