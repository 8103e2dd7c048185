# Sourced after common.sh, for several independent jobs of own_disks.sh at once.

# Usage: run_parallel_cases FUNCTION CASE... Calls FUNCTION with each CASE in a subshell, in a directory of that name, and
# with its own host_list. FUNCTION exits with a verdict. The script exits with 1 if any case does, or else with 2 likewise.
run_parallel_cases() {
  local name case_id case_ids=() status verdict=0
  for name in "${@:2}"; do
    host_list=127.0.${#case_ids[@]}.1,127.0.${#case_ids[@]}.2,127.0.${#case_ids[@]}.3
    mkdir "$name"
    (cd "$name" && source "$support_directory/own_disks.sh" && "$1" "$name") >"$name.log" 2>&1 &
    case_ids+=($!)
  done
  for case_id in "${case_ids[@]}"; do
    wait "$case_id"
    status=$?
    ((status == 0 || verdict == 1)) || verdict=$status
  done
  for name in "${@:2}"; do sed "s/^/$name: /" "$name.log"; done
  local messages=("PASS: all cases" "BUG: $(grep -l '^BUG:' ./*.log | xargs)" "NOT REACHED: see the cases")
  finish_test $verdict "${messages[verdict]:-a case has exited with $verdict}"
}
