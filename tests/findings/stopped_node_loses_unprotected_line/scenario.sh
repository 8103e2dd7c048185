# Usage: check_stopped_nodes protected|unprotected EXPECTED_STATUS SIGNAL NODE_INDEX... Ends the test.
check_stopped_nodes() {
  build_program "$source_directory/../stopped_node_loses_unprotected_line/program.c"
  export TIDEMARK_SECRET=$(head -c 32 /dev/urandom | base64)
  local node
  for node in 0 1 2; do
    {
      timeout 100 tidemark node --hosts 127.0.0.1,127.0.0.1,127.0.0.1 --node-index $node --run-directory run -- ./program "$1" \
        >>output </dev/null
      echo $? >status-$node
    } &
  done
  has_printed() { (($(tidemark status --run-directory run | sed -n 's/^progress: \([0-9]*\) .*/\1/p') + 0 >= 20)); }
  wait_until 60 has_printed || finish_test 2 "NOT REACHED: the job does not run"
  kill "-$3" $(for node in "${@:4}"; do cat "run/node-$node.pid"; done)
  wait_until 20 test -s status-1
  touch continue
  wait
  # A protected rank's incomplete line is left out of the nodes' copy, for its successor.
  [[ -z ${reads_stored_output:-} ]] || tidemark output --run-directory run >output
  zero_count=$(tr -cd 0 <output | wc -c)
  [[ $(<status-0) == "$2" && $zero_count == 100000 ]] ||
    finish_test 1 "BUG: status $(<status-0) with $zero_count bytes instead of 100000"
  finish_test 0 "PASS: each byte has appeared once"
}
