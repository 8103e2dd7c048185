#!/bin/bash
# A script or another process removes a local file of rank 1, which then tests its existence on another host.
# `run.sh control` omits the failure.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/local_file_scenarios.sh"

echo 'rm -f local/work/file' >cleanup.sh
run_with_input False removal_by_script

requested_mode=$mode
inject_fault() {
  rm disk-1/work/file
  [[ $requested_mode == control ]] || { kill -KILL -- "-$(cat "$1/run/node-1.pid")"; sleep 0.5; }
}
mode=trigger run_with_input False existence

finish_scenarios "on another host, stat reported a removed file"
