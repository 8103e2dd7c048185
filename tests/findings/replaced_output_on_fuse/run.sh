#!/bin/bash
# Each node has its own FUSE mount of one directory. Another program appends to the open output of rank 1, or replaces it.
# The node of rank 1 is killed. `run.sh control` kills no node.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
compile_program cc -w -O1 "$source_directory/program.c" -o solver
/usr/bin/python3 -c 'import fusepy' && unshare --mount true || finish_test 2 "NOT REACHED: fusepy or mounts are missing"
mkdir server
for node in 0 1 2; do
  mkdir mount-$node && /usr/bin/python3 "$source_directory/mount.py" "$PWD/server" mount-$node || exit 2
done
cat >program <<END
#!/bin/bash
until node=\$(grep -lsx \$PPID \$(dirname \$CONTINUE_PATH)/run/node-*.pid | sed 's/.*node-//; s/.pid//') && [ -n "\$node" ]; do sleep 0.01; done
mkdir -p shared
exec unshare --mount sh -c "mount --bind $PWD/mount-\$node shared && exec $PWD/solver"
END
chmod +x program

inject_fault() {
  if [ "$scenario" = replace ]; then
    printf 'an unrelated file' >server/new && mv server/new server/output
  else
    printf '......,third' >>server/output
  fi
  (cd "$1" && kill_node 1)
  sleep 0.5
}

# Usage: check_output EXPECTED_CONTENTS
check_output() {
  [ "$mode" = control ] || [ "$(cat server/output)" = "$1" ] || finish_test 1 "BUG: the file has '$(cat server/output)', not '$1'"
}

scenario=append
: >server/output
run_scenario finished program $scenario
check_output 'first,second,third'

scenario=replace accepts_lost_rank=yes
: >server/output
run_scenario finished program $scenario
check_output 'an unrelated file'

finish_scenarios "the rank is lost although its output is the same file"
