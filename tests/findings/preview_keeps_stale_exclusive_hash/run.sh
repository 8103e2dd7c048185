#!/bin/bash
# With --exclusive-pages, rank 1 writes an exclusive page, a grant revokes the access to that page's block, a further
# acquire logs a preview, and the rank writes the page again. Its node then crashes. In the control, the grant
# invalidates only two separate pages of the block, and so revokes no others.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/rank_failure.sh"
build_program "$source_directory/program.c"
arguments=()
[[ $mode != control ]] || arguments=(two_mailboxes)
start_launcher 90 --exclusive-pages --report report.json -- ./program "${arguments[@]}"
kill_node_at_failure_point
wait_for_launcher
((job_status != 0)) || python3 -c 'import json; exit(json.load(open("report.json"))["totals"]["rebuilt_page_count"] == 0)' ||
  finish_test 2 "NOT REACHED: the replay has rebuilt no page"
check_survival 120
