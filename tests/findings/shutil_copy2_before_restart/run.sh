#!/bin/bash
# Rank 1 writes a file, copies it with shutil.copy2() and removes the original, as shutil.move()
# does between file systems. Its node is then killed. The control uses shutil.copy(), and has the
# same kill.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/rank_failure.sh"
select_python

start_launcher 60 -- "$python" "$source_directory/program.py" "$mode"
kill_node_at_failure_point
wait_for_launcher
check_survival "depth 1.5"
