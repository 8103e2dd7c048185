#!/bin/bash
# 110 ranks read the 8 MiB that one of them has written. In `run.sh control`, two ranks do.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/program.c"
tc qdisc add dev lo root tbf rate 2gbit burst 1m latency 100ms || finish_test 2 "NOT REACHED: no rate limit"
limit_mib=200
job_timeout_seconds=180
start_job job.log --nodes 110 --restart phases --memory-limit ${limit_mib}M --failure-timeout 60 --report report.json -- \
  ./program "$([[ $mode == control ]] && echo 2 || echo 110)"
wait_for_job
cut -c 1-300 job.log
((job_status == 0)) || finish_test 2 "NOT REACHED: status $job_status"
peak_mib=$(python3 -c 'import json
print(max(node["counters"]["peak_memory_bytes"] for node in json.load(open("report.json"))["nodes"]) >> 20)') ||
  finish_test 2 "NOT REACHED: the report has no peak"
((peak_mib <= limit_mib)) && finish_test 0 "PASS: no node used over $peak_mib MiB of $limit_mib"
finish_test 1 "BUG: a node used $peak_mib MiB, but its limit is $limit_mib"
