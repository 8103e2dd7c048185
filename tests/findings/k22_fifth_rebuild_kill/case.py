"""Under --replication replay, one node crashes, and the process that rebuilds its pages is killed
five times. The control kills it four times.
"""
import signal

from harness import (
    IS_CONTROL,
    Job,
    PROGRAM,
    exit_with_verdict,
    list_processes,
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
surviving_node_pids = {job.get_node_pid(0), job.get_node_pid(2)}
known_pids = {pid for pid, _, _ in list_processes()}


def list_new_worker_pids():
    children = {pid for pid, parent_pid, _ in list_processes() if parent_pid in surviving_node_pids}
    return children - known_pids


def try_kill_rebuild():
    """The replay of rank 1 rebuilds its pages. It can be shorter than `tidemark status`, so new
    processes are stopped during that command.
    """
    new_pids = list_new_worker_pids()
    if not new_pids:
        return False
    for pid in new_pids:
        send_signal(pid, signal.SIGSTOP)
    status = job.get_rank_status(1)
    is_replaying = status.get("activity") == "replaying" and status.get("process_id") in new_pids
    if is_replaying:
        send_signal(status["process_id"], signal.SIGKILL)
        known_pids.add(status["process_id"])
    for pid in new_pids:
        send_signal(pid, signal.SIGCONT)
    return is_replaying


job.kill_nodes(1)
for kill_count in range(4 if IS_CONTROL else 5):
    require_condition(
        wait_until(try_kill_rebuild, 20, 0.02), f"no rebuild started after {kill_count} kills"
    )
write_text(job.get_path("continue"))
status = job.wait_for_exit()
job.print_messages(4)
require_condition(status is not None, "the job did not end")
exit_with_verdict(int(status != 0), f"status {status}")
