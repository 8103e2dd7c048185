#!/bin/bash
# An epilog script empties TMPDIR on the one host of four that has no etcd member, and then another
# host fails. The job must recover within 20 s. The ssh command is a local mock.
source "$(dirname "$0")/../support/common.sh"
wait_for_text() {
  for _ in $(seq 600); do grep -qs -- "$1" "$2" && return; sleep 0.1; done
  finish_test 2 "NOT REACHED: $2 does not contain '$1' after 60 s: $(tail -1 "$2")"
}
cat > mock_ssh <<'SCRIPT'
#!/bin/sh
shift $(($# - 2))
export TMPDIR="$PWD/tmp-$1"
exec sh -c "$2"
SCRIPT
chmod +x mock_ssh
compile_program cc "$source_directory/solver.c" -o solver
mkdir tmp-127.0.0.{1,2,3,4}
timeout 150 tidemark run --hosts 127.0.0.1,127.0.0.2,127.0.0.3,127.0.0.4 --ssh-command "$PWD/mock_ssh" --run-directory run \
  --unavailable-timeout 20 -- ./solver > output.log 2>&1 </dev/null & launcher=$!
wait_for_text '^started' output.log
[ "$mode" = control ] || rm -rf tmp-127.0.0.4/*
sleep 2
kill_node 1
wait $launcher; status=$?
[ $status = 0 ] && grep -qx 'total 400' output.log && finish_test 0 "PASS: the job recovered within 20 s"
finish_test 1 "BUG: expected a recovery within 20 s; got status $status: $(tail -1 output.log | cut -c1-160)"
