"""Three hosts have snapshots on their own disks, and outputs on a shared file system. The ranks
write their outputs inside split barriers. The job stops and resumes on the same hosts, without a
fault. The control writes after tdm_complete_barrier. """
import os
import subprocess

from harness import IS_CONTROL, WORK_DIRECTORY, exit_with_verdict, read_text, require_condition
from hosts import TIDEMARK, Cluster

options = ["--snapshot-directory", WORK_DIRECTORY + "/snapshots"]
command = ["--", "./program"] + ["after"] * IS_CONTROL
cluster = Cluster(WORK_DIRECTORY, [0, 1, 2], options + command, is_echoing=True)
os.mkdir("snapshots", 0o700)
for host in range(3):
    os.mkdir(f"host{host}/snapshots", 0o700)
    mount_command = ["mount", "--bind", f"host{host}/snapshots", "snapshots"]
    subprocess.run(cluster.get_host_command(host) + mount_command, check=True)
cluster.start_nodes()
require_condition(cluster.wait_for_steps(5, 40), "the job did not start")
stop_command = [TIDEMARK, "snapshot", "--stop", "--run-directory", "run"]
subprocess.run(cluster.get_host_command(0) + stop_command, timeout=30)
cluster.wait_for_exit(20)
require_condition(list(cluster.get_exit_statuses().values()) == [75] * 3, "the job did not stop")
cluster.arguments = options + ["--resume", options[1]] + command
cluster.start_nodes()
cluster.wait_for_exit(60)
statuses = list(cluster.get_exit_statuses().values())
expected_text = "".join(f"{step}\n" for step in range(1, 61))
are_files_exact = all(read_text(f"disk/gauge-{rank}") == expected_text for rank in range(3))
if statuses == [0] * 3 and are_files_exact:
    exit_with_verdict(0, "the resumed job is exact")
exit_with_verdict(1, f"the resumed job exited with {statuses}; exact files: {are_files_exact}")
