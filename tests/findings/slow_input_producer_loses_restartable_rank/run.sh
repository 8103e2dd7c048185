#!/bin/bash
# Under `--restart phases`, each `tidemark node` has its own producer of 575 KiB. That of node 0 pauses after
# 340 KiB, and node 0 is killed while rank 0 waits for it. The control omits the pause and the kill.
source "$(dirname "$0")/../support/common.sh"
sed 's/tdm_init_worker(0)/tdm_init_worker(TDM_RESTARTABLE)/; /tdm_wait_barrier/d' \
  "$source_directory/../broadcast_input_blocks_nodes/program.c" >program.c
build_program program.c
print_numbers() { seq -f "${NUMBER_FORMAT:-%.0f}" "$@"; }
pause_producer() { [[ $node != 0 || $mode == control ]] || sleep "$1"; }
for node in 0 1 2; do
  { print_numbers 50000; pause_producer "${EARLIER_PAUSE_SECONDS:-0}"; print_numbers 50001 60000
    pause_producer infinity; print_numbers 60001 100000; } |
    tidemark node --restart phases --hosts "$(seq -s, -f 127.0.0.1:%g 7000 7002)" --node-index $node -- \
      sh -c 'echo $$ >rank.$TIDEMARK_RANK; exec ./program' >>job.log 2>&1 &
done
wait_until 30 grep '^step 58' job.log || { cat job.log; finish_test 2 "NOT REACHED: the job did not start"; }
# No event shows that node 0 has announced the stall. An earlier kill only misses the trigger.
sleep "${KILL_DELAY_SECONDS:-2}"
[[ $mode == control ]] || kill -KILL -- "-$(($(ps -o pgid= -p "$(cat rank.0)")))"
wait_until 40 grep -E '^sum|cannot be read again' job.log
grep -v '^step' job.log
grep -qx 'sum 5000050000' job.log || finish_test 1 "BUG: rank 0 did not read the input of its new node"
finish_test 0 "PASS: rank 0 read all input"
