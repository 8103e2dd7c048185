"""Under --replication replay, one node crashes, and the process that rebuilds its pages is killed
five times. The control kills it four times.
"""
import signal

from harness import (
    IS_CONTROL,
    Job,
    PROGRAM,
    exit_with_verdict,
    require_condition,
    send_signal,
    wait_until,
    write_text,
)

job = Job("job")
job.start_launcher(["--nodes", 3, "--replication", "replay"], [PROGRAM])
job.wait_for_line("step 80")
require_condition(
    wait_until(
        lambda: all(job.get_rank_status(rank).get("is_replicated_by_replay") for rank in range(3)),
        40,
        0.2,
    ),
    "a rank still sends diffs",
)
job.wait_for_line(f"step {len(job.lines) + 3}")
known_pids = set()


def find_new_rebuild_pids():
    """The replay of rank 1 rebuilds its pages."""
    status = job.get_rank_status(1)
    is_replaying = status.get("activity") == "replaying" and "process_id" in status
    return {status["process_id"]} - known_pids if is_replaying else set()


job.kill_nodes(1)
for kill_count in range(4 if IS_CONTROL else 5):
    require_condition(
        wait_until(find_new_rebuild_pids, 20, 0.002), f"no rebuild started after {kill_count} kills"
    )
    for pid in find_new_rebuild_pids():
        send_signal(pid, signal.SIGKILL)
        known_pids.add(pid)
write_text(job.get_path("continue"))
status = job.wait_for_exit()
job.print_messages(4)
require_condition(status is not None, "the job did not end")
exit_with_verdict(int(status != 0), f"status {status}")
