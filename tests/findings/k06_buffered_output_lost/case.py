"""A rank prints faster than its host's connection to the launcher carries (100 KB/s), and the host
crashes after a checkpoint. --ssh-command runs each agent on this machine, behind a rate
limiter. The control has no rate limit.
"""
import os
import signal
import time

from harness import (
    IS_CONTROL,
    Job,
    PROGRAM,
    WORK_DIRECTORY,
    exit_with_verdict,
    list_descendants,
    list_processes,
    require_condition,
    send_signal,
    wait_until,
    write_text,
)

write_text(
    "limit_rate.py",
    """import os, sys, time
while chunk := os.read(0, 10000):
    sys.stdout.buffer.write(chunk), sys.stdout.flush()
    if os.path.exists('is_throttled'):
        time.sleep(len(chunk) / 100000)
""",
)
write_text(
    "remote_shell",
    (
        '#!/bin/sh\nfor command; do :; done\nsh -c "$command" | python3'
        f" {WORK_DIRECTORY}/limit_rate.py\n"
    ),
)
os.chmod("remote_shell", 0o700)
job = Job("job")
write_text(job.get_path("unused" if IS_CONTROL else "is_throttled"))
job.start_launcher(
    [
        "--hosts",
        "127.0.0.2,127.0.0.3,127.0.0.4",
        "--ssh-command",
        WORK_DIRECTORY + "/remote_shell",
        "--membership-directory",
        job.get_path("tmp"),
    ],
    [PROGRAM],
)
job.wait_for_line("000000100")
require_condition(
    wait_until(lambda: job.get_rank_status(1).get("checkpoint_count", 0) > 1, 100, 0.5),
    "no second checkpoint in 100 s",
)
time.sleep(1)
agent_pid = next(
    parent_pid for pid, parent_pid, _ in list_processes() if pid == job.get_node_pid(1)
)
for pid in [agent_pid] + list_descendants(agent_pid):
    send_signal(pid, signal.SIGKILL)
write_text(job.get_path("continue"))
os.remove(job.get_path("unused" if IS_CONTROL else "is_throttled"))
status = job.wait_for_exit()
job.print_messages()
require_condition(status is not None and (status == 0 or not IS_CONTROL), f"status {status}")
if status != 0:
    exit_with_verdict(0, f"the job reported a failure, with status {status}")
expected_count = int(job.wait_for_line(r"total (\d+)")[1])
missing_numbers = sorted(
    set(range(expected_count))
    - {int(line[:9]) for line in job.lines if len(line) == 999 and line[:9].isdigit()}
)
exit_with_verdict(
    int(bool(missing_numbers)),
    (
        f"{len(missing_numbers)} of {expected_count} lines are missing"
        f" {missing_numbers[:1] + missing_numbers[-1:]}, status 0"
    ),
)
