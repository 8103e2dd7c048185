"""One worker gets one SIGTERM, and must be restarted. The control uses row strips, which take no
commit checkpoints.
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
)

for round_index in range(2):
    job = Job(f"job-{round_index}")
    job.start_launcher(["--nodes", 3], [PROGRAM, "rows" if IS_CONTROL else "columns"])
    job.wait_for_line("step 8")
    worker_pids = [
        pid
        for pid, parent_pid, name in list_processes()
        if parent_pid == job.get_node_pid(1) and name == "program"
    ]
    require_condition(len(worker_pids) == 1, f"node 1 has the workers {worker_pids}")
    send_signal(worker_pids[0], signal.SIGTERM)
    status = job.wait_for_exit(70)
    job.print_messages(4)
    require_condition(status is not None, "the job did not end within 70 s")
    if status != 0:
        exit_with_verdict(1, f"one SIGTERM to a worker ended the job with status {status}")
exit_with_verdict(0, "the worker was restarted and the job finished")
