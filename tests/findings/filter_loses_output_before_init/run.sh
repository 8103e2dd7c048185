#!/bin/bash
# A rank prints its settings before tdm_init_worker, through `tee`, and its node is killed 50 steps later.
# `run.sh control` kills it too, but the settings follow tdm_init_worker.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
compile_program cc -O1 "$source_directory/program.c" -o solver
printf '#!/bin/bash\n%s/solver "$1" | tee "log-$TIDEMARK_RANK"\n' "$PWD" >program
chmod +x program

scenario=before_init
[ "$mode" = control ] && scenario=after_init
mode=trigger run_scenario finished program $scenario

{ seq -f 'setting %g' 0 19; seq -f 'step %g' 0 50; echo ready; seq -f 'step %g' 51 99; echo 'result: finished'; } >expected
cat job-1/messages
for path in data-1/log-1 job-1/output; do
  diff expected $path >difference || failure_count=$((failure_count + 1))
  echo "$path: $(grep -c '^<' difference) lines are missing, and $(grep -c '^>' difference) are unexpected"
done
finish_scenarios "a restart has lost or repeated lines of the filter"
