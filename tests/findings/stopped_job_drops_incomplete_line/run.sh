#!/bin/bash
# Every `tidemark node` gets SIGTERM while the output of rank 1 ends with an incomplete line. The control sends SIGINT.
source "$(dirname "$0")/../support/common.sh"
source "$source_directory/../stopped_node_loses_unprotected_line/scenario.sh"
[[ $mode != control ]] || check_stopped_nodes protected 130 INT 0 1 2
reads_stored_output=1 check_stopped_nodes protected 143 TERM 0 1 2
