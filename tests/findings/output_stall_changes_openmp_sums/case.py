"""On two nodes, the backup of rank 0 pauses for 8 s while thread 0 of that rank prints inside a
parallel region. The control pauses it for 2 s. """

import signal
import time

from harness import (
    IS_CONTROL,
    Job,
    PROGRAM,
    exit_with_verdict,
    require_condition,
    send_signal,
    write_text,
)


def run_job(name, pause_seconds):
    job = Job(name)
    job.environment.update(OMP_NUM_THREADS="4", OMP_WAIT_POLICY="passive")
    job.start_launcher(["--nodes", 2, "--summary"], [PROGRAM])
    job.wait_for_line("waiting")
    process_group = -job.get_node_pid(1)
    if pause_seconds:
        send_signal(process_group, signal.SIGSTOP)
    write_text(job.get_path("continue"))
    time.sleep(pause_seconds)
    send_signal(process_group, signal.SIGCONT)
    status = job.wait_for_exit()
    print(name, [line.strip() for line in job.messages if "fixed order" in line])
    require_condition(status == 0, f"the job {name} has the status {status}")
    return job.find_line("hash (.*)")[1]


expected_hashes = {run_job(f"undisturbed-{index}", 0) for index in range(2)}
require_condition(len(expected_hashes) == 1, "two undisturbed jobs differ")
actual_hash = run_job("paused", 2 if IS_CONTROL else 8)
exit_with_verdict(
    int(actual_hash not in expected_hashes),
    f"status 0 with the hash {actual_hash}; an undisturbed job has {expected_hashes.pop()}",
)
