#!/bin/bash
# Each node has its own boot ID and its own /media, and they share no run directory. A drain must
# refuse each rank whose restart on another host would be unverified, and move the other ones.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/solver.c"
export TIDEMARK_SECRET=0123456789abcdef0123456789abcdef
hosts=$(echo 127.0.0.{1..6} | tr ' ' ,)
mkdir membership
node_ids=()
for index in {0..5}; do
  cat /proc/sys/kernel/random/uuid >"boot-id-$index"
  unshare --mount sh -c 'mount --bind "$0" /proc/sys/kernel/random/boot_id && mount --bind -o ro . /mnt &&
    mount -t tmpfs none /media && echo data >/media/input && exec "$@"' "boot-id-$index" \
    tidemark node --hosts "$hosts" --node-index "$index" --membership-directory membership \
    --common-directory . --failure-timeout 20 -- ./program </dev/null >>job.log 2>&1 &
  node_ids+=($!)
done
wait_until 60 sh -c 'tidemark status | grep -q "progress: [1-9]"' || { cat job.log; finish_test 2 "NOT REACHED: no step"; }

# Usage: expect_drain HOST PATTERN
expect_drain() {
  tidemark drain --timeout 60 "$1" 2>&1 | tee drain.log
  grep -q "$2" drain.log || { cat job.log; finish_test 1 "BUG: the result of the drain of $1 lacks '$2'"; }
}
expect_drain 127.0.0.2 'refused: rank 1 stays .* uses /media'
expect_drain 127.0.0.3 'refused: rank 2 stays .* uses /media'
expect_drain 127.0.0.4 'refused: rank 3 stays .* uses /media'
expect_drain 127.0.0.5 'refused: rank 4 stays .* it has printed'
expect_drain 127.0.0.6 'no longer needs node 5'
touch stop
for index in {0..4}; do
  wait "${node_ids[index]}" || { cat job.log; finish_test 1 "BUG: node $index has failed"; }
done
wait
finish_test 0 "PASS: only the rank that continues exactly has moved"
