# Sourced after common.sh. Starts an sshd behind a link that can lose all packets, and sets ssh_command.
require_commands etcd ssh ssh-keygen /usr/sbin/sshd
# The hosts are loopback addresses of a second network namespace, which has the sshd.
unshare --net sleep 1000 & hosts_id=$!
until [[ $(readlink /proc/$hosts_id/ns/net) != "$(readlink /proc/self/ns/net)" ]]; do sleep 0.05; done
run_on_hosts() { nsenter --net=/proc/$hosts_id/ns/net "$@"; }
ip link add uplink type veth peer name downlink netns $hosts_id || finish_test 2 "NOT REACHED: no veth"
ip address add 10.66.0.1/24 dev uplink; ip link set uplink up
run_on_hosts ip address add 10.66.0.2/24 dev downlink
run_on_hosts ip link set downlink up; run_on_hosts ip link set lo up
# A packet with another destination address is lost on the link without an error at its sender.
set_neighbours() {
  ip neighbour replace 10.66.0.2 lladdr $1:02 dev uplink nud permanent
  run_on_hosts ip neighbour replace 10.66.0.1 lladdr $1:01 dev downlink nud permanent
}
ip link set uplink address 02:00:00:00:00:01; run_on_hosts ip link set downlink address 02:00:00:00:00:02
set_neighbours 02:00:00:00:00
ssh-keygen -q -t ed25519 -N '' -f host_key && ssh-keygen -q -t ed25519 -N '' -f user_key || exit 2
mount -t tmpfs none /run && mkdir /run/sshd || exit 2
run_on_hosts /usr/sbin/sshd -f /dev/null -h "$PWD/host_key" -o "AuthorizedKeysFile $PWD/user_key.pub" \
  -o 'StrictModes no' -o 'PidFile none' -o 'UsePAM no' -o "SetEnv TMPDIR=$PWD HOME=$PWD" || exit 2
ssh_command="ssh -F /dev/null -i user_key -o HostName=10.66.0.2 -o StrictHostKeyChecking=no -o UserKnownHostsFile=/dev/null -o LogLevel=error"
get_members() { tidemark status --run-directory run 2>/dev/null | tr '\n' ' ' | sed -n 's/^progress: [1-9].*members: \([0-9]\) of.*/\1/p'; }
