#!/bin/bash
# Each host has its own disk at `local`. Its one rank writes a scratch file there, and opens it for reading.
# The node of rank 1 is killed. `run.sh control` kills no node.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
compile_program cc -w -O1 "$source_directory/program.c" -o solver
for node in 0 1 2; do mkdir disk-$node && cat /proc/sys/kernel/random/uuid >boot-id-$node; done
cat >program <<END
#!/bin/bash
until node=\$(grep -lsx \$PPID $PWD/job-1/run/node-*.pid | sed 's/.*node-//; s/.pid//') && [ -n "\$node" ]; do sleep 0.01; done
exec unshare --mount sh -c "mount --bind $PWD/boot-id-\$node /proc/sys/kernel/random/boot_id &&
  mkdir -p local && mount --bind $PWD/disk-\$node local && exec $PWD/solver"
END
chmod +x program
accepts_lost_rank=yes

run_scenario '100|101|102' program scratch
cat job-1/messages

finish_scenarios "the restored rank reads another rank's scratch file"
