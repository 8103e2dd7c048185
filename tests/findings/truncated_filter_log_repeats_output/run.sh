#!/bin/bash
# The wrapper truncates two logs. The first and the second filter of a pipeline open one of them for each line.
source "$(dirname "$0")/../support/common.sh"
source "$source_directory/../wrapper_with_buffered_filter/scenario.sh"
run_scenario 'append_lines() { while read -r line; do echo "$line" >>$1.$TIDEMARK_RANK; echo "$line"; done; }
  : >first.$TIDEMARK_RANK; echo header >second.$TIDEMARK_RANK; ./program | append_lines first | append_lines second'
[[ $(head -1 second.1) == header ]] || finish_test 1 "BUG: second.1 lacks its header"
! compgen -G '*.tidemark-*' || finish_test 1 "BUG: a shadow file remains"
sed -i 1d second.1
check_lines actual first.1 second.1
