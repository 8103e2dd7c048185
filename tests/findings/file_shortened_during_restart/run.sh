#!/bin/bash
# Rank 0 shortens a file that rank 1 has written, while the wrapper of rank 1 runs again.
# The node of rank 1 is killed. `run.sh control` kills no node.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
compile_program cc -w -O1 "$source_directory/program.c" -o solver
cat >program <<END
#!/bin/bash
if [ \$TIDEMARK_RANK = 1 ] && [ -e status ]; then until [ -e shortened ]; do sleep 0.01; done; fi
exec $PWD/solver
END
chmod +x program

run_scenario finished program status

finish_scenarios "another rank's change counts as one of the wrapper"
