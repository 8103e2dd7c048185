#!/bin/bash
# Under `tidemark node`, node 1 gets SIGTERM after its unprotected, restartable rank has flushed an incomplete line and committed.
# In the control the rank is protected.
source "$(dirname "$0")/../support/common.sh"
source "$source_directory/scenario.sh"
[[ $mode != control ]] || check_stopped_nodes protected 0 TERM 1
# Its start in main makes the result unverified.
check_stopped_nodes unprotected 1 TERM 1
