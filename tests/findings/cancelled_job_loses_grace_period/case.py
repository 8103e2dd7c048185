"""All nodes get SIGTERM, as from scancel. The wrapper of rank 0 needs 3 s of its 5 s to save a
file, and the others exit at once. In the control, all wrappers need 3 s.
"""
import os

from harness import IS_CONTROL, Job, PROGRAM, exit_with_verdict, require_condition, wait_until

WRAPPER = """
trap 'sleep $((TIDEMARK_RANK == 0 ? 3 : $1)); touch saved-$TIDEMARK_RANK' EXIT
"$0"
"""
job = Job("job")
job.define_nodes(job.create_network(3), [], ["bash", "-c", WRAPPER, PROGRAM, 3 * IS_CONTROL])
job.start_nodes()
require_condition(wait_until(lambda: job.get_status().get("barrier_count", 0) > 20, 30),
                  "the job did not start")
for node in range(3):
    job.processes[node].terminate()
job.wait_for_exit(30)
job.print_messages()
require_condition(os.path.exists(job.get_path("saved-1")), "the wrapper of rank 1 saved nothing")
if not os.path.exists(job.get_path("saved-0")):
    exit_with_verdict(1, "the wrapper of rank 0 did not get 3 s after SIGTERM")
exit_with_verdict(0, "all wrappers have saved their files")
