"""Job 1 runs on disks a and b, and job 2 on disks c and b, with the same --snapshot-directory. A
node's working directory stands for its local disk. Job 1 finishes the first snapshot, so it
must keep it. In the control, job 2 takes none.
"""
import os
import subprocess
import time

from harness import IS_CONTROL, Job, PROGRAM, exit_with_verdict, require_condition, write_text

for disk in "abc":
    os.mkdir(disk)


def start_job(name, number, disks, barrier_count, port, options=()):
    job = Job(name)
    job.define_nodes(
        ["127.0.0.1"] * 2,
        [
            "--port",
            port,
            "--job-id",
            name,
            "--membership-directory",
            job.get_path("tmp"),
            "--snapshot-directory",
            "snapshots",
            *options,
        ],
        [PROGRAM, number, barrier_count, job.get_path("continue")],
    )
    for node, disk in enumerate(disks):
        job.start_node(node, cwd=disk)
    return job


def take_snapshot(job):
    result = subprocess.run(
        ["tidemark", "snapshot", "--run-directory", job.get_path("run")],
        capture_output=True,
        text=True,
        env=job.environment,
    )
    print(
        f"{os.path.basename(job.directory)}: tidemark snapshot exited with {result.returncode}:"
        f" {(result.stdout + result.stderr).strip()[-150:]}"
    )
    time.sleep(1)
    return result.returncode


jobs = [start_job("job-1", 1, "ab", 1, 7460), start_job("job-2", 2, "cb", 1000, 7560)]
for job in jobs:
    job.wait_for_line("running")
require_condition(take_snapshot(jobs[0]) == 0, "the first snapshot failed")
for _ in range(0 if IS_CONTROL else 2):
    take_snapshot(jobs[1])
for job in jobs:
    job.print_messages(4)
    job.stop_job()
resumed_job = start_job("job-1-resumed", 1, "ab", 1, 7660, ["--resume", "snapshots"])
write_text(resumed_job.get_path("continue"))
status = resumed_job.wait_for_exit(70)
resumed_job.print_messages(3)
is_resumed = status == 0 and resumed_job.find_line("resumed job 1")
exit_with_verdict(
    int(not is_resumed),
    f"--resume of job 1 on its own disks: status {status}, output {resumed_job.lines}",
)
