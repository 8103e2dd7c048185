#!/bin/bash
# A job on eight hosts runs at the --memory-limit that `tidemark doctor` names as sufficient. One
# host has 8 slots and the others 2; in the control, all have 3. The hosts are loopback addresses.
# No fault is injected.
source "$(dirname "$0")/../support/common.sh"
require_commands etcd
compile_program cc -O2 "$support_directory/rewrite.c" -o rewrite
printf '#!/bin/bash\nexec sh -c "${@: -1}"\n' >local_ssh
chmod +x local_ssh
slot_counts=(8 2 2 2 2 2 2 2)
[ "$1" = control ] && slot_counts=(3 3 3 3 3 3 3 3)
for index in "${!slot_counts[@]}"; do echo "127.0.0.$((index + 1)) slots=${slot_counts[index]}"; done >hosts
options=(--hostfile hosts --ssh-command ./local_ssh)

timeout 40 tidemark doctor "${options[@]}" --grid-size 352M --memory-limit 100M 2>&1 </dev/null |
  sed -n 's/.*up to \([0-9]*\) MiB with the twins.*/\1/p' | sort -n >sizes
limit_mib=$(tail -1 sizes)
[ -n "$limit_mib" ] || finish_test 2 "NOT REACHED: doctor named no size"
[[ $mode != control && $(head -1 sizes) == "$limit_mib" ]] && finish_test 1 "BUG: doctor names $limit_mib MiB for 2 ranks and for 8"
timeout 40 tidemark doctor "${options[@]}" --grid-size 352M --memory-limit "${limit_mib}M" >doctor.log 2>&1 </dev/null &&
  grep 'the grid fits' doctor.log || { cat doctor.log; finish_test 2 "NOT REACHED: doctor rejects $limit_mib MiB"; }
timeout 90 tidemark run "${options[@]}" --memory-limit "${limit_mib}M" -- ./rewrite $((352 << 20)) 6 0 >job.log 2>&1 </dev/null
status=$?
head -3 job.log
if [ $status = 0 ] && grep -q DONE job.log; then
  echo "PASS: the job ran at doctor's size of $limit_mib MiB"
elif grep -q 'memory.limit' job.log; then
  finish_test 1 "BUG: doctor accepts $limit_mib MiB, but the job ran out of memory without any failure (status $status)"
else
  finish_test 2 "NOT REACHED: the job ended with status $status for another reason"
fi
