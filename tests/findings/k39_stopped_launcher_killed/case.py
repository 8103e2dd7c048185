"""The launcher and its supervisor are stopped for 7 s and then killed. No node may remain.
--ssh-command runs each agent on this machine. The control kills them without a stop."""
import os
import signal
import time

from harness import (
    IS_CONTROL,
    Job,
    PROGRAM,
    WORK_DIRECTORY,
    exit_with_verdict,
    list_processes,
    send_signal,
    wait_until,
    write_text,
)

job = Job("job")
write_text(
    "remote_shell", '#!/bin/bash\nfor command; do :; done\ncat | setsid -f sh -c "$command" | cat\n'
)
os.chmod("remote_shell", 0o700)
launcher = job.start_launcher(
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
job.wait_for_line("step 20")
launcher_pids = [launcher.pid] + [
    pid for pid, parent_pid, _ in list_processes() if parent_pid == launcher.pid
]
if not IS_CONTROL:
    for pid in launcher_pids:
        send_signal(pid, signal.SIGSTOP)
    time.sleep(7)
for pid in launcher_pids:
    send_signal(pid, signal.SIGKILL)


def list_remaining_names():
    return sorted(
        name for _, _, name in list_processes() if name == "program" or name.startswith("tidemark")
    )


wait_until(lambda: not list_remaining_names(), 30, 0.2)
exit_with_verdict(
    int(bool(list_remaining_names())),
    f"processes that remain after the kill (timeout 30 s): {list_remaining_names()}",
)
