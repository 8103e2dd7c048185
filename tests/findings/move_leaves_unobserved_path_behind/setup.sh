# Sourced after common.sh. Runs solver.py without a wrapper, on nodes that have their own boot ID and directory `local`.
# It sees the file `stop` through a read-only mount, because a common directory must not change during the job.
select_python
cp "$(dirname "${BASH_SOURCE[0]}")/solver.py" .
export TIDEMARK_SECRET=0123456789abcdef0123456789abcdef
health_deadline_seconds=40
mkdir local

# Usage: start_nodes SCENARIO
start_nodes() {
  local index
  rm -rf run stop job.log
  for index in 0 1 2 3; do
    cat /proc/sys/kernel/random/uuid >boot-id-$index
    unshare --mount sh -c 'mount --bind "$0" /proc/sys/kernel/random/boot_id && mount --bind -o ro . /mnt &&
      mount -t tmpfs none local && exec "$@"' boot-id-$index \
      tidemark node --hosts 127.0.0.1,127.0.0.1,127.0.0.1,127.0.0.1 --node-index $index --spares 1 --run-directory run \
      --common-directory . --max-replay-time 1 -- "$python" solver.py "$1" </dev/null >>job.log 2>&1 &
  done
  wait_until_healthy 4
}
