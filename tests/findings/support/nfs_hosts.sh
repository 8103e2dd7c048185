# Sourced in the guest. start_site starts an NFS server that squashes root, and hosts with one client each.
# The server and the mounts have their default settings, and the jobs run as an unprivileged user.
export TIDEMARK_SECRET=0123456789abcdef0123456789abcdef HOME=/srv/shared/home
state_directory=/srv/state
as_user=(setpriv --reuid 1500 --regid 1500 --clear-groups)
nfs_tool_environment=(env "PATH=$package_directory/usr/sbin:$package_directory/sbin:$PATH"
  "LD_LIBRARY_PATH=$package_directory/usr/lib/x86_64-linux-gnu:$package_directory/lib/x86_64-linux-gnu")
finish_guest() { echo "$1"; exit; }
run_on_host() { nsenter -t "$(<$state_directory/host$1.pid)" -n -u -p -m env TMPDIR=/var/tmp "${@:2}"; }
run_as_user() { run_on_host "$1" "${as_user[@]}" env -C /srv/shared/work "${@:2}"; }

# Usage: start_lock_services [PREFIX_COMMAND...]. NFS 3 needs them on the server and on each client.
start_lock_services() {
  "$@" mount -t tmpfs tmpfs /var/lib/nfs/statd
  "$@" mkdir /var/lib/nfs/statd/{sm,sm.bak} /run/rpcbind
  "$@" "${nfs_tool_environment[@]}" rpcbind
  "$@" "${nfs_tool_environment[@]}" rpc.statd --no-notify --state-directory-path /var/lib/nfs/statd 2>/dev/null
}

mount_shared_directory() {
  local options=vers=4.2,clientaddr=10.66.0.$1 path=/
  ((nfs_version == 4)) || options=vers=3,proto=tcp,mountproto=tcp path=/srv/export
  run_on_host "$1" mount -i -t nfs -o "$options,addr=10.66.0.254${mount_options:-}" "10.66.0.254:$path" /srv/shared ||
    finish_guest "NOT REACHED: host $1 cannot mount NFS $nfs_version"
}

boot_host() {
  local holder_id process_id
  unshare -n -u -p -m -f --kill-child --mount-proc \
    bash -c "echo >$state_directory/host$1.ready; while :; do sleep 1000 & wait; done" 2>/dev/null &
  holder_id=$!; disown
  until [[ -s $state_directory/host$1.ready ]]; do sleep 0.1; done
  read -r process_id <"/proc/$holder_id/task/$holder_id/children"; echo "$process_id" >"$state_directory/host$1.pid"
  ip link add "veth$1" type veth peer name eth0 netns "$process_id" && ip link set "veth$1" master bridge0 up
  cat /proc/sys/kernel/random/uuid >"$state_directory/boot_id$1"
  run_on_host "$1" sh -c "hostname host$1; ip link set lo up; ip address add 10.66.0.$1/24 dev eth0; ip link set eth0 up
    mount --bind $state_directory/boot_id$1 /proc/sys/kernel/random/boot_id
    for path in /var/tmp /dev/shm /run; do mount -t tmpfs tmpfs \$path; done"
  ((nfs_version == 4)) || start_lock_services run_on_host "$1"
  mount_shared_directory "$1"
}

# The host's processes end, and the server receives nothing more from it.
power_off_host() { ip link set "veth$1" down; kill_host_processes "$1"; }
# The host's kernel still closes their files at the server.
kill_host_processes() { kill -KILL "$(<$state_directory/host$1.pid)"; unset "node_process_ids[$1]"; }

# Usage: start_nodes JOB_ID "HOST..." OPTION... The failure timeout allows for the emulated processors.
start_nodes() {
  local host hosts=($2) node_index=0
  job_id=$1 node_process_ids=()
  for host in "${hosts[@]}"; do
    run_as_user "$host" setsid tidemark node --hosts "$(IFS=,; echo "${hosts[*]/#/10.66.0.}")" \
      --node-index $node_index --workers 3 --job-id "$job_id" --run-directory "/srv/shared/$job_id" \
      ${store_options---membership-directory /srv/shared/members} --failure-timeout 6 "${@:3}" \
      >"$state_directory/$job_id.$host.log" 2>&1 </dev/null &
    node_process_ids[host]=$! node_index=$((node_index + 1))
  done
}

print_job_logs() { grep -hv '^STEP' "$state_directory/$job_id".*.log; }

# Sets job_status to the highest status of the nodes, and result to the number that the program has printed.
wait_for_nodes() {
  local process_id status
  job_status=0
  for process_id in "${node_process_ids[@]}"; do
    wait "$process_id" 2>/dev/null; status=$?
    ((status <= job_status)) || job_status=$status
  done
  print_job_logs
  result=$(sed -n 's/^result //p' "$state_directory/$job_id".*.log | head -1)
}

# Usage: wait_for_log PATTERN [TIMEOUT_SECONDS]
wait_for_log() {
  local deadline=$((SECONDS + ${2:-60}))
  until grep -qs "$1" "$state_directory/$job_id".*.log; do
    ((SECONDS < deadline)) || { print_job_logs; finish_guest "NOT REACHED: the job has not printed $1"; }
    sleep 0.3
  done
}

# Usage: start_site NFS_VERSION HOST_COUNT
start_site() {
  local host
  nfs_version=$1
  mkdir -p $state_directory /srv/{export,shared} /var/lib/nfs/{v4recovery,statd}
  touch /var/lib/nfs/{etab,rmtab} /etc/exports
  grep -q ^_rpc: /etc/passwd || echo '_rpc:x:990:65534::/run/rpcbind:/usr/sbin/nologin' >>/etc/passwd
  [[ -e /etc/netconfig ]] || cp "$package_directory/etc/netconfig" /etc
  for host in $(seq "$2"); do echo "10.66.0.$host host$host"; done >>/etc/hosts
  hostname server && echo '10.66.0.254 server' >>/etc/hosts
  truncate -s 1G /run/disk && mkfs.ext4 -q ${file_system_options:-} /run/disk && mount -o loop /run/disk /srv/export
  mkdir -m 700 /srv/export/{work,members,home} && cp "$program_path" /srv/export/program
  chown -R 1500:1500 /srv/export
  ip link set lo up; ip link add bridge0 type bridge; ip address add 10.66.0.254/24 dev bridge0; ip link set bridge0 up
  mount -t nfsd nfsd /proc/fs/nfsd
  [[ -z ${lease_seconds:-} ]] || echo "$lease_seconds" >/proc/fs/nfsd/nfsv4leasetime
  # Only the grace period after the server's own start is shortened.
  echo 10 >/proc/fs/nfsd/nfsv4gracetime; echo 1 >/proc/sys/fs/nfs/nlm_grace_period
  start_lock_services
  "${nfs_tool_environment[@]}" exportfs -o rw,root_squash,no_subtree_check,fsid=0 '*:/srv/export'
  "${nfs_tool_environment[@]}" rpc.mountd && "${nfs_tool_environment[@]}" rpc.nfsd 8 && echo Y >/proc/fs/nfsd/v4_end_grace
  for host in $(seq "$2"); do boot_host "$host"; done
}

# Starts three NFS 4.2 hosts that cache directory entries for 120 s instead of 30 to 60 s, because the emulated
# processors are slow. The server revokes a failed client's delegations after 10 s.
start_caching_site() {
  mount_options=,acdirmin=120,acdirmax=120
  lease_seconds=10 start_site 4 3
}

# Reads the file of file_steps.c on the server's own file system, so no client's cache changes.
read_value() { local value; value=$(cat /srv/export/work/value 2>/dev/null); echo "${value:-0}"; }

# Usage: wait_for_value MINIMUM
wait_for_value() {
  local deadline=$((SECONDS + 60))
  until (($(read_value) >= $1)); do
    ((SECONDS < deadline)) || { print_job_logs; finish_guest "NOT REACHED: the value stays below $1"; }
    sleep 0.3
  done
}
