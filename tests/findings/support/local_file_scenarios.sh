# Sourced after common.sh. Runs the scenarios of local_file_scenarios.py, with a disk for each host.
source "$support_directory/scenarios.sh"
select_python numpy
install "$support_directory/local_file_scenarios.py" solver && cp "$support_directory/two_steps.py" .
source "$support_directory/local_disks.sh"

# Usage: run_with_input EXPECTED_RESULT SCENARIO
run_with_input() {
  rm -rf disk-?/*
  for node in 0 1 2; do printf 42 >disk-$node/input; done
  run_scenario "$1" program "$2"
}

# Like run_with_input, but removes the file of rank 1 before the failure.
run_with_external_removal() {
  local requested_mode=$mode
  inject_fault() {
    rm disk-1/work/file
    [[ $requested_mode == control ]] || { kill -KILL -- "-$(cat "$1/run/node-1.pid")"; sleep 0.5; }
  }
  mode=trigger run_with_input "$@"
}
