"""All three hosts restart, and two return with an empty home directory. In the control all keep
theirs. ERASED_NODES selects other hosts.
"""
import glob
import os
import shutil
import time

from harness import (
    IS_CONTROL,
    Job,
    PROGRAM,
    exit_with_verdict,
    require_condition,
    wait_until,
    write_text,
)

require_condition(shutil.which("etcd"), "etcd is not in PATH")
job = Job("job")
job.define_nodes(job.create_network(3), [], [PROGRAM], has_run_directory=False)
job.start_nodes()
job.wait_for_line("waiting")
require_condition(
    wait_until(
        lambda: len(glob.glob(job.get_path("host-*/.local/state/tidemark/node-*"))) == 3, 20
    ),
    "no marker files",
)
job.kill_nodes(0, 1, 2)
job.wait_for_exit()
time.sleep(1)
for node in () if IS_CONTROL else os.environ.get("ERASED_NODES", "1 2").split():
    shutil.rmtree(job.get_path(f"host-{node}"), ignore_errors=True)
write_text(job.get_path("continue"))
job.lines.clear(), job.messages.clear()
job.start_nodes()
status = job.wait_for_exit(90)
job.print_messages()
require_condition(status is not None, "the restarted nodes did not exit")
exit_with_verdict(
    int(status == 0 and bool(job.find_line("starting at step 0"))),
    f"after 50 committed steps, the restarted nodes printed {job.lines} and exited with {status}",
)
