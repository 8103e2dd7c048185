"""Five hosts. Hosts 3 and 4 are unreliable: their nodes crash three times, never together, and are
started again. While their last processes wait to join, the operator drains both hosts. The command
exits with 0, and the hosts are switched off 10 s later.

In the control, the operator drains them after they have joined.
"""
import subprocess
import time

from harness import IS_CONTROL, WORK_DIRECTORY, exit_with_verdict, require_condition, wait_until
from hosts import TIDEMARK, Cluster, get_address

cluster = Cluster(
    WORK_DIRECTORY,
    [0, 1, 2, 3, 4],
    ["--unavailable-timeout", 15, "--", "./worker", 10**9, 50000, 1 << 18],
    is_echoing=True,
)


def run_command(*arguments):
    return subprocess.run(
        [TIDEMARK, *arguments, "--run-directory", "run"], capture_output=True, text=True, timeout=60
    )


def wait_for_members(count):
    def is_healthy():
        text = run_command("status").stdout
        return f"members: {count} of" in text and "replication: healthy" in text

    require_condition(wait_until(is_healthy, 40, 0.2), f"the job lacks {count} healthy members")
    require_condition(cluster.wait_for_steps(5, 20), "the job stalled")


cluster.start_nodes()
require_condition(cluster.wait_for_steps(20, 50), "the job did not start")
for round_index in range(3):
    wait_for_members(5)
    cluster.kill_node(3)
    wait_for_members(4)
    cluster.kill_node(4)
    wait_for_members(3)
    cluster.start_node(3)
    cluster.start_node(4)
if IS_CONTROL:
    wait_for_members(5)
time.sleep(1.5)
cluster.write_log("### drain")
result = run_command("drain", get_address(3), get_address(4))
cluster.write_log(f"### status {result.returncode}: {result.stdout}{result.stderr}")
require_condition(result.returncode == 0, "the drain was refused")
time.sleep(10)
print(run_command("status").stdout)
for host in (3, 4):
    cluster.power_off_host(host)
time.sleep(1)
if cluster.wait_for_steps(20, 40):
    exit_with_verdict(0, "the job continued without the drained hosts")
exit_with_verdict(
    1, f"switching off the drained hosts ended the job: {cluster.get_exit_statuses()}"
)
