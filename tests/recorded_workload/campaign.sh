#!/bin/bash
# Usage: campaign.sh WORKLOAD OUTPUT_DIRECTORY FIRST_SEED PROFILE...
# Runs the profiles in turn with consecutive seeds until OUTPUT_DIRECTORY/stop exists or ROUND_COUNT rounds have run.
workload=$1 output_directory=$2 seed=$3
shift 3
status=0
for ((round = 0; round < ${ROUND_COUNT:-1000}; ++round)); do
  for profile in "$@"; do
    [[ -e $output_directory/stop ]] && exit $status
    python3 -B "$(dirname "$0")/driver.py" "$workload" "$output_directory" "$profile" $((seed++)) || status=1
  done
done
exit $status
