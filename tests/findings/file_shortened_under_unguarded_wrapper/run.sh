#!/bin/bash
# Rank 0 shortens a file that rank 1 has written, while the wrapper of rank 1 runs again without LD_PRELOAD.
# The node of rank 1 is killed. `run.sh control` kills it too, but the wrapper keeps that variable.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
compile_program cc -w -O1 "$source_directory/../file_shortened_during_restart/program.c" -o solver
cat >program <<END
#!/bin/bash
[ $mode = control ] || unset LD_PRELOAD
if [ \$TIDEMARK_RANK = 1 ] && [ -e status ]; then until [ -e shortened ]; do sleep 0.01; done; fi
exec $PWD/solver
END
chmod +x program

mode=trigger run_scenario finished program status
finish_scenarios "another rank's change counts as one of the wrapper"
