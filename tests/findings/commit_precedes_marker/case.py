"""The home directories of three hosts are frozen while a job starts. No step may be committed
without a marker file or a warning. The job must then run with all nodes although the disk still
hangs. In the control, nothing is frozen.
"""
import glob
import os

from harness import (
    IS_CONTROL,
    Job,
    PROGRAM,
    WORK_DIRECTORY,
    exit_with_verdict,
    run_shell,
    wait_until,
    write_text,
)

job = Job("job")
job.define_nodes(job.create_network(3), [], [PROGRAM], has_run_directory=False)
for node in range(3):
    os.makedirs(job.get_path(f"host-{node}"))
    os.mkdir(f"disk/{node}")
    os.symlink(f"{WORK_DIRECTORY}/disk/{node}", job.get_path(f"host-{node}/.local"))
if not IS_CONTROL:
    run_shell("fsfreeze --freeze disk")
job.start_nodes()
has_started = wait_until(lambda: job.find_line("step 10"), 90)
job.print_messages()
if not has_started:
    exit_with_verdict(1, "the job did not start")
marker_count = len(glob.glob("disk/*/state/tidemark/node-*"))
if marker_count != 3 and not job.find_line("a restart of all nodes may not be detected"):
    exit_with_verdict(1, f"10 steps were committed with {marker_count} markers and no warning")
if not IS_CONTROL:
    run_shell("fsfreeze --unfreeze disk")
write_text(job.get_path("continue"))
status = job.wait_for_exit()
exit_with_verdict(int(status != 0), f"the job waited for its markers, and has status {status}")
