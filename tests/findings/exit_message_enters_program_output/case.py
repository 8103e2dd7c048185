"""A script redirects both streams of the program to a log. SIGKILL ends only the node's process, as
the kernel does when memory runs out. The control kills the node's whole process group. """

import signal
import time

from harness import (
    IS_CONTROL,
    Job,
    PROGRAM,
    exit_with_verdict,
    read_text,
    require_condition,
    send_signal,
    wait_until,
    write_text,
)

EXPECTED_TEXT = "".join(f"step {step}\n" for step in range(4))
wrong_logs = []
for name, redirection in (("truncating", ">"), ("appending", ">>")):
    job = Job(name)
    log_path = job.get_path("log.1")
    job.start_launcher(
        ["--nodes", 3], ["bash", "-c", f"{PROGRAM} {redirection}log.$TIDEMARK_RANK 2>&1; exit $?"]
    )
    require_condition(
        wait_until(lambda: "step 2" in read_text(log_path), 30), "the job did not reach step 2"
    )
    time.sleep(0.5)
    node_pid = job.get_node_pid(1)
    send_signal(-node_pid if IS_CONTROL else node_pid, signal.SIGKILL)
    job.wait_for_line("evicted node 1")
    write_text(job.get_path("continue"))
    status = job.wait_for_exit()
    print(f"{name}: status {status}, log {read_text(log_path)!r}")
    if status != 0:
        exit_with_verdict(1, f"one crash left the job with status {status}")
    if read_text(log_path) != EXPECTED_TEXT:
        wrong_logs.append(name)
exit_with_verdict(
    int(bool(wrong_logs)), f"status 0; logs that differ from an undisturbed job's: {wrong_logs}"
)
