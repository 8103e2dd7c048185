"""All three hosts crash and return with empty disks. With a shared run directory, the nodes must
report the lost job. Without one, no trace of it remains, and they must behave as at a first start.
The control omits the second case.
"""
import os
import shutil

from harness import IS_CONTROL, Job, PROGRAM, exit_with_verdict, require_condition, write_text


def run_after_loss_of_disks(job, has_run_directory):
    job.define_nodes(job.create_network(3), [], [PROGRAM], has_run_directory=has_run_directory)
    job.start_nodes()
    job.wait_for_line("waiting")
    job.kill_nodes(0, 1, 2)
    job.wait_for_exit()
    first_lines = list(job.lines)
    for node in range(3):
        shutil.rmtree(job.get_path(f"host-{node}"), ignore_errors=True)
        require_condition(not os.path.exists(job.get_path(f"host-{node}/.local")), "a marker stays")
    write_text(job.get_path("continue"))
    job.lines.clear(), job.messages.clear()
    job.start_nodes()
    status = job.wait_for_exit(70)
    job.print_messages()
    return status, first_lines


job = Job("shared")
status, _ = run_after_loss_of_disks(job, has_run_directory=True)
if status != 1 or job.lines or not any("were lost" in message for message in job.messages):
    exit_with_verdict(1, f"with a run directory, the status is {status} after {job.lines}")
if not IS_CONTROL:
    job = Job("private")
    status, first_lines = run_after_loss_of_disks(job, has_run_directory=False)
    if status != 0 or job.lines != first_lines:
        exit_with_verdict(1, f"without a run directory, the status is {status} after {job.lines}")
exit_with_verdict(0, "the nodes began again only where nothing remained of the job")
