"""A wrapper copies its rank's result from the local disk to a shared directory when it exits.
Host 1 is cut off, and the job finishes without it. Its node then gets SIGTERM, as in a shutdown.
The control sends SIGKILL.
"""
from harness import IS_CONTROL, Job, PROGRAM, exit_with_verdict, read_text
from harness import require_condition, wait_until, write_text

WRAPPER = """
path=$TMPDIR/result-$TIDEMARK_RANK
trap 'cp "$path" .' EXIT
"$0" "$path"
"""
job = Job("job")
job.define_nodes(job.create_network(3), ["--restart", "phases"], ["bash", "-c", WRAPPER, PROGRAM])
job.start_nodes()
require_condition(wait_until(lambda: job.get_status().get("barrier_count", 0) > 20, 30),
                  "the job did not start")
job.disconnect_host(1)
job.wait_for_line("evicted node 1")
write_text(job.get_path("stop"))
require_condition([job.processes[node].wait(30) for node in (0, 2)] == [0, 0], "the job failed")
require_condition(read_text(job.get_path("result-1")) == "complete\n", "rank 1 has no result")
if IS_CONTROL:
    job.kill_nodes(1)
else:
    job.processes[1].terminate()
job.wait_for_exit(30)
job.print_messages()
if read_text(job.get_path("result-1")) != "complete\n":
    exit_with_verdict(1, "the evicted rank's wrapper has replaced the finished job's result")
exit_with_verdict(0, "the result is unchanged")
