"""The launcher's machine is lost, and the job finishes on the other hosts. Its output must be
stored somewhere. --ssh-command runs each agent on this machine. Stopping the launcher's
processes imitates a machine that no longer answers. The control adds --run-directory.
"""
import os
import signal
import subprocess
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

job = Job("job")
write_text("remote_shell", '#!/bin/sh\nfor command; do :; done\nexec sh -c "$command"\n')
os.chmod("remote_shell", 0o700)
options = [
    "--hosts",
    "127.0.0.2,127.0.0.3,127.0.0.4",
    "--ssh-command",
    WORK_DIRECTORY + "/remote_shell",
    "--membership-directory",
    job.get_path("tmp"),
]
launcher = job.start_process(
    "run",
    [
        "tidemark",
        "run",
        *options,
        *(["--run-directory", "run"] if IS_CONTROL else []),
        "--",
        PROGRAM,
    ],
)
job.wait_for_line("running")
for pid in [launcher.pid] + [
    pid for pid, parent_pid, _ in list_processes() if parent_pid == launcher.pid
]:
    send_signal(pid, signal.SIGSTOP)
time.sleep(8)
write_text(job.get_path("continue"))
require_condition(
    wait_until(lambda: os.path.exists(job.get_path("finished")), 40),
    "the job did not finish without its launcher",
)
wait_until(lambda: len(list_descendants(launcher.pid)) <= 1, 20)
paths = subprocess.run(
    ["grep", "-rlD", "skip", "maximum depth 4711", "."],
    cwd=job.directory,
    capture_output=True,
    text=True,
).stdout.split()
job.print_messages()
exit_with_verdict(
    int(not paths),
    f"the job finished; files in its working directory, HOME and TMPDIR with its output: {paths}",
)
