# Sourced after common.sh. Kills node 0 of solver.py in up to 10 jobs.
run_job() {
  mkdir "$1" && cp "$source_directory"/*.py "$1" && cd "$1" || exit 2
  timeout 45 tidemark run --nodes 3 --workers 6 --run-directory run -- "$python" solver.py \
    >output 2>errors </dev/null
}

compare_disturbed_jobs() {
  (run_job reference) || { cat reference/errors; finish_test 2 "NOT REACHED: the undisturbed run failed"; }
  kill_count=0
  for ((attempt = 1; attempt <= 10 && SECONDS < 110; ++attempt)); do
    name=disturbed$attempt
    (run_job $name) &
    job_pid=$!
    for _ in $(seq 3000); do grep -qs '^step 10 ' $name/output && break; sleep 0.01; done
    kill -KILL -- "-$(cat $name/run/node-0.pid)"
    wait $job_pid
    status=$?
    grep -q 'evicted node 0' $name/errors && [ $status != 124 ] || continue
    kill_count=$((kill_count + 1))
    if [ $status != 0 ] || ! cmp $name/output reference/output; then
      grep 'is lost' $name/errors
      finish_test 1 "BUG: attempt $attempt ended with status $status after $(wc -l <$name/output) steps"
    fi
  done
  [ $kill_count = 0 ] && finish_test 2 "NOT REACHED: no kill was in time"
  finish_test 0 "PASS: after each of $kill_count kills, the output equals that of the undisturbed run"
}
