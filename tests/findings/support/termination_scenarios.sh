# Sourced after common.sh. Builds termination_scenarios.c or $scenario_source, whose fault is one SIGTERM to the worker of rank 1.
source "$support_directory/scenarios.sh"
compile_program cc -O1 "$support_directory/${scenario_source:-termination_scenarios.c}" -o program

inject_fault() {
  kill -TERM "$(pgrep -x program -P "$(cat "$1/run/node-1.pid")")"
  sleep 0.5
}
