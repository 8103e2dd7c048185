#!/bin/bash
# Node 0 gets SIGTERM after its program has exited, while the wrapper's filter still holds a line. The control sends no signal.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/program.c"
cat >filter <<'END'
#!/bin/bash
read -r line || exit 0
echo "$line"
until [ -e continue ]; do sleep 0.02; done
cat
END
chmod +x filter

has_program_exited() { ! pgrep -x -g "$1" program >/dev/null; }

# Usage: check_wrapper NAME SCRIPT
check_wrapper() {
  mkdir "$work_directory/$1" && cd "$work_directory/$1"
  start_job output --nodes 3 -- bash -c "$2"
  wait_until 40 grep -qx first output || finish_test 2 "NOT REACHED: the filter has not printed"
  local node_process_id=$(cat run/node-0.pid)
  wait_until 40 has_program_exited "$node_process_id" || finish_test 2 "NOT REACHED: the program has not exited"
  if [ "$mode" != control ]; then
    kill -TERM "$node_process_id"
    wait_until 30 test ! -e "/proc/$node_process_id"
  fi
  touch continue
  wait_for_job
  cat output
  # No restart continues the filter, so the job must name that.
  local expected_status=0
  if [ "$mode" != control ]; then
    expected_status=1
    grep -q 'rank 0 is unverified: its wrapper did not finish' output || finish_test 1 "BUG: the job has not named the filter"
  fi
  [[ $job_status == "$expected_status" && $(grep -x -e first -e second output | xargs) == "first second" ]] ||
    finish_test 1 "BUG: the wrapper '$1' has other lines than in an undisturbed job, or the status $job_status"
}

check_wrapper pipe 'trap true TERM; ../program | ../filter; true'
check_wrapper substitution 'exec > >(../filter); ../program; true'
finish_test 0 "PASS: each line appears once"
