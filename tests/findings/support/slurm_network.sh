# Sourced after slurm.sh. Gives each machine of start_slurm a network namespace, behind the link portINDEX of bridge0.
ip link add bridge0 type bridge && ip address add 10.66.0.1/24 dev bridge0 && ip link set bridge0 up || exit 2

# These wrap the commands of start_slurm.
slurmctld() { sed -i 's/127\.0\.0\./10.66.0./g' slurm.conf && command slurmctld; }
slurmd() {
  local index=${2##*.}
  unshare --net sleep 300 &
  wait_until 10 eval "[[ \$(readlink /proc/$!/ns/net) != \"\$(readlink /proc/self/ns/net)\" ]]"
  ip link add "port$index" type veth peer name eth0 netns $! && ip link set "port$index" master bridge0 up
  nsenter --net=/proc/$!/ns/net sh -c \
    "ip link set lo up; ip address add 10.66.0.$index/24 dev eth0; ip link set eth0 up; slurmd -N 10.66.0.$index"
}
