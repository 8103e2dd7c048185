"""TMPDIR of a job on one host is on Btrfs and fills up. Then node 0 crashes. In the control, it
keeps its free space.
"""
import os
import subprocess
import time

from harness import IS_CONTROL, Job, PROGRAM, exit_with_verdict, run_shell, write_text

job = Job("job")
job.environment["TMPDIR"] = os.path.abspath("disk")
job.start_launcher(
    ["--nodes", 3, "--checkpoint-directory", job.directory, "--unavailable-timeout", 12], [PROGRAM]
)
job.wait_for_line("step 50")
# Each write-back frees reserved space.
for index in range(0 if IS_CONTROL else 3):
    run_shell("sync --file-system disk")
    subprocess.run(
        ["dd", "if=/dev/zero", "bs=4k", f"of=disk/filler-{index}"], stderr=subprocess.DEVNULL
    )
job.kill_nodes(0)
time.sleep(2)
write_text(job.get_path("continue"))
status = job.wait_for_exit(45)
job.print_messages()
exit_with_verdict(int(status != 0), f"after the crash of node 0, the job has status {status}")
