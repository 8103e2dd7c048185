"""Node 1 is evicted, and its partition heals. 0.5 s later, before it has rejoined, node 0 is cut
off. The control cuts off node 2 instead.
"""
import re
import time

from harness import IS_CONTROL, WORK_DIRECTORY, exit_with_verdict, require_condition, wait_until
from ledger_checker import check_history, load_history
from ledger_job import Job

OPTIONS = dict(
    seed=882002,
    restartable=1,
    lock_count=2,
    transaction_count=1,
    payload_size=65536,
    payload_chunk_size=512,
    page_stride=1,
    segment_page_count=8,
    mailbox_size=0,
    grid_size=65536,
    owner_period=3,
    smooth=0,
    region_size=0,
    region_period=1,
    allocation_size=0,
    kernel=0,
    split_barrier=1,
    thread_count=1,
    try_acquire=0,
    max_sleep_us=40000,
    min_chunk_size=800,
    first_layout=0,
    layout_count=9,
    strided_reads=0,
)
job = Job(
    WORK_DIRECTORY + "/job",
    dict(
        nodes=3,
        spares=0,
        workers=3,
        replicas=2,
        failure_timeout=1,
        unavailable_timeout=15,
        options=OPTIONS,
    ),
)


def isolate_node(node):
    job.record_fault("isolate", nodes=[node])
    job.drop_packets(
        [
            link
            for other in range(job.node_count)
            if other != node
            for link in ((node, other), (other, node))
        ]
    )


def heal_partition():
    job.drop_packets([])
    job.record_fault("heal")


job.start_job()
require_condition(job.wait_for_barriers(10, 60), "the job has not passed 10 barriers within 60 s")
isolate_node(1)
time.sleep(1.82)
job.wait_for_barriers(3, 20)
heal_partition()
time.sleep(0.5)
isolate_node(2 if IS_CONTROL else 0)
time.sleep(0.5)
has_survived = job.wait_for_barriers(5, 25) and not job.has_ended()
heal_partition()
has_progressed = (
    0 in job.get_exit_statuses() or job.wait_for_barriers(5, 35) and not job.has_ended()
)
open(job.directory + "/history/stop", "w").close()
wait_until(job.has_exited, 20 if has_progressed else 1)
violations = check_history(*load_history(job.directory))[0]
if not has_survived:
    exit_with_verdict(1, "the two connected nodes passed no barrier")
# The workload's ranks are unprotected, so those of the evicted nodes have started again in main.
with open(job.directory + "/job.log") as log_file:
    is_unverified = re.search("has finished, but .* runs a second time", log_file.read())
if violations or not has_progressed or not is_unverified or job.get_exit_statuses() != [1]:
    exit_with_verdict(1, f"exit statuses {job.get_exit_statuses()}, violations {violations[:1]}")
exit_with_verdict(0, "the two connected nodes continued")
