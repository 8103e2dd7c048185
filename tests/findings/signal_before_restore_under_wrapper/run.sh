#!/bin/bash
# A rank's node is killed. Its next process gets SIGUSR1, which the program handles, while it is still a wrapper.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
compile_program cc -O1 "$support_directory/signal_scenarios.c" -o program -lrt

cat >wrapper <<EOF
#!/bin/sh
if [ -e failed ] && [ ! -e signalled ]; then touch signalled; kill -USR1 \$\$; fi
exec "$work_directory/program" "\$@"
EOF
chmod +x wrapper
inject_fault() {
  touch data-1/failed
  kill -KILL -- "-$(cat "$1/run/node-1.pid")"
  wait_until 30 test -e data-1/signalled || finish_test 2 "NOT REACHED: the wrapper did not run again"
}

run_scenario 0 wrapper long_replay
finish_scenarios "a handled signal has lost a restarting rank"
