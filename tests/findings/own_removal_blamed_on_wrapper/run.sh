#!/bin/bash
# Each rank calls shutil.rmtree, and its wrapper creates a file beside that directory. The node of rank 1 is killed.
# `run.sh control` kills it too, but the ranks call os.remove and os.rmdir.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
select_python numpy
cat >wrapper <<END
#!/bin/sh
sleep 0.05
date >"started.\$\$"
exec "$python" "$source_directory/program.py" "\$1"
END
chmod +x wrapper

scenario=rmtree
[ "$mode" = control ] && scenario=remove
mode=trigger run_scenario finished wrapper $scenario

finish_scenarios "a protected rank was lost for a file that it has removed itself"
