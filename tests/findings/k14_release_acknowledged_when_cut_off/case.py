"""A node that reaches no replica must not acknowledge a release or an arrival. In the control, the
release has a write.
"""
import os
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

acknowledged_calls = []
for mode in ["writing_release"] if IS_CONTROL else ["empty_release", "empty_arrival"]:
    job = Job(mode)
    job.define_nodes(
        job.create_network(3), ["--membership-directory", job.get_path("tmp")], [PROGRAM, mode]
    )
    job.start_nodes()
    require_condition(
        wait_until(lambda: os.path.exists(job.get_path("ready")), 40),
        "rank 1 did not reach its call",
    )
    time.sleep(0.5)
    job.disconnect_host(1)
    write_text(job.get_path("disconnected"))
    if wait_until(lambda: os.path.exists(job.get_path("acknowledged")), 5):
        acknowledged_calls.append(mode)
    job.wait_for_line("evicted node 1")
    job.stop_job()
exit_with_verdict(
    int(bool(acknowledged_calls)),
    f"calls that returned TDM_OK on a node without a network: {acknowledged_calls}",
)
