"""Six tasks of one srun step run `tidemark node` under three leaf switches, "leaf.0" to "leaf.2".
Both hosts of one switch lose power. In the control, the switches are named "leaf-0" to "leaf-2".
"""
from harness import IS_CONTROL, WORK_DIRECTORY, exit_with_verdict, require_condition, wait_until
from hosts import Cluster, get_address

HOST_COUNT = 6
# The short timeout only ends a job that waits for its lost copies.
arguments = ["--unavailable-timeout", 20, "--", "./worker", 10**9, 100000, 1 << 18]
cluster = Cluster(WORK_DIRECTORY, list(range(HOST_COUNT)), arguments, is_echoing=True)
for node in range(HOST_COUNT):
    leaf_name = f"leaf{'-' if IS_CONTROL else '.'}{node // 2}"
    cluster.environment = {
        "SLURM_STEP_NODELIST": ",".join(map(get_address, range(HOST_COUNT))),
        "SLURM_STEP_TASKS_PER_NODE": f"1(x{HOST_COUNT})",
        "SLURM_NODEID": str(node),
        "SLURM_LOCALID": "0",
        "SLURM_JOB_ID": "7",
        "SLURM_STEP_ID": "0",
        "SLURMD_NODENAME": f"host{node}",
        "SLURM_TOPOLOGY_ADDR": f"spine.{leaf_name}.host{node}",
        "SLURM_TOPOLOGY_ADDR_PATTERN": "switch.switch.node",
    }
    command = cluster.get_node_command(node, has_run_directory=True)
    # Slurm's variables replace --hosts and --node-index.
    cluster.start_node(node, command[:2] + command[6:])
require_condition(cluster.wait_for_steps(50, 60), "the job did not start")
has_warned = any("domain" in line for _, line in cluster.lines)
for host in (2, 3):
    cluster.power_off_host(host)
failure_step = cluster.step
wait_until(lambda: cluster.step > failure_step + 10 or cluster.get_exit_statuses(), 70)
if cluster.step > failure_step + 10:
    exit_with_verdict(0, "the job has survived the loss of one switch")
exit_with_verdict(1, f"the loss of one switch has ended the job; earlier warning: {has_warned}")
