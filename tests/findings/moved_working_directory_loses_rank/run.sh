#!/bin/bash
# Another program moves the ranks' working directory into another parent. The node of rank 1 is killed.
# `run.sh control` moves the directory, and kills no node.
source "$(dirname "$0")/../support/common.sh"
source "$source_directory/../replaced_working_directory/setup.sh"

script_mode=$mode
inject_fault() {
  mkdir "$data_directory/archive" && mv "$data_directory"/{case,archive}
  [ "$script_mode" = control ] || (cd "$1" && kill_node 1)
}
mode=trigger run_scenario present program after_init
finish_scenarios "the rank does not continue in its moved working directory"
