#!/bin/bash
# A shared library of the solver has a static std::ofstream, and is linked after Tidemark. One node
# is killed after a periodic checkpoint. `control` links the library first.
source "$(dirname "$0")/../support/common.sh"
libraries="$(pkg-config --cflags --libs tidemark) -lhistory"
[ "$1" = control ] && libraries="-lhistory $(pkg-config --cflags --libs tidemark)"
c++ -shared -fPIC "$source_directory/history.cpp" -o libhistory.so &&
  c++ -std=c++20 "$source_directory/solver.cpp" -o solver -L. -Wl,-rpath,"$PWD" $libraries ||
  finish_test 2 "NOT REACHED: cannot build"
# The option only shortens the wait for a second checkpoint.
timeout 50 tidemark run --nodes 3 --workers 3 --run-directory run --max-replay-time 1 -- \
  ./solver >output 2>errors </dev/null &
job_pid=$!
for _ in $(seq 3000); do grep -qs '^step 20$' output && break; sleep 0.01; done
kill_node 1
wait $job_pid
status=$?
grep -q 'evicted node 1' errors || { cat errors; finish_test 2 "NOT REACHED: node 1 was not evicted"; }
[ $status = 0 ] || { cat errors; finish_test 2 "NOT REACHED: the job ended with status $status"; }
if cmp history-1.txt history-0.txt; then
  finish_test 0 "PASS: the restarted rank's history is complete"
fi
echo "BUG: status 0, but history-1.txt has $(wc -l <history-1.txt) of 40 lines, and" \
  "$(tr -dc '\0' <history-1.txt | wc -c) null bytes"
exit 1
