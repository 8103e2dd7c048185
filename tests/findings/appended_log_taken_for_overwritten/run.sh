#!/bin/bash
# A wrapper copies an input and appends one line to the rank's log. The node of rank 1 is killed.
# `run.sh control` kills it too, but the wrapper copies nothing.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
build_program "$source_directory/program.c"
seq 10000 >input
cat >wrapper <<END
#!/bin/sh
[ "\$1" = copy ] && cp "$work_directory/input" "$work_directory/input.\$TIDEMARK_RANK"
echo "started on \$(hostname)" >>"log.\$TIDEMARK_RANK"
exec "$work_directory/program"
END
chmod +x wrapper

scenario=copy
[ "$mode" = control ] && scenario=append
mode=trigger run_scenario finished wrapper $scenario

finish_scenarios "a protected rank was lost, although its log has only grown"
