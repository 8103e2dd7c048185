# Sourced after common.sh. Gives each node an ext4 disk with 4,000 files. In the control, their hash seeds are equal.
source "$support_directory/scenarios.sh"
compile_program cc -O1 "$(dirname "${BASH_SOURCE[0]}")/program.c" -o solver
source "$support_directory/local_disks.sh"

for node in 0 1 2; do
  seed_index=$node
  [ "$mode" = control ] && seed_index=0
  mkfs.ext4 -q -N 5000 -E "hash_seed=$(cat boot-id-$seed_index)" image-$node 16M >/dev/null &&
    mount -o loop image-$node disk-$node || finish_test 2 "NOT REACHED: no loop mount"
  mkdir disk-$node/tiles && touch disk-$node/tiles/{0..3999}
done
