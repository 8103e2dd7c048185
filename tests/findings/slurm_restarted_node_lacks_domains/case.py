"""Four tasks of one srun step run `tidemark node` under three leaf switches. Node 3 crashes, and
its task runs the same line again. In the control, Slurm has no topology. """
from harness import IS_CONTROL, WORK_DIRECTORY, exit_with_verdict, require_condition, wait_until
from hosts import Cluster, get_address

cluster = Cluster(
    WORK_DIRECTORY, [0, 1, 2, 3], ["--", "./worker", 10**9, 100000, 1 << 18], is_echoing=True
)


def start_task(node):
    cluster.environment = {
        "SLURM_STEP_NODELIST": ",".join(map(get_address, range(4))),
        "SLURM_STEP_TASKS_PER_NODE": "1(x4)",
        "SLURM_NODEID": str(node),
        "SLURM_LOCALID": "0",
        "SLURM_JOB_ID": "7",
        "SLURM_STEP_ID": "0",
    }
    if not IS_CONTROL:
        cluster.environment["SLURM_TOPOLOGY_ADDR"] = f"spine.leaf{node % 3}.host{node}"
        cluster.environment["SLURM_TOPOLOGY_ADDR_PATTERN"] = "switch.switch.node"
    command = cluster.get_node_command(node, has_run_directory=True)
    # Slurm's variables replace --hosts and --node-index.
    cluster.start_node(node, command[:2] + command[6:])


for node in range(4):
    start_task(node)
require_condition(cluster.wait_for_steps(50, 50), "the job did not start")
cluster.kill_node(3)
require_condition(cluster.wait_for_output("all shard copies are complete", 40), "no recovery")
start_task(3)
wait_until(lambda: cluster.wait_for_output("node 3 joined", 0) or cluster.get_exit_statuses(), 110)
if cluster.wait_for_output("node 3 joined", 0):
    exit_with_verdict(0, "the restarted node has joined")
exit_with_verdict(1, f"the restarted node never joins: {cluster.get_exit_statuses()}")
