"""Three hosts run 3, 1 and 1 nodes, with --membership-directory. Host 0 loses its link to the job's
network, but not its access to that directory. After the first eviction it loses its power. The
control isolates and powers off host 1 instead.
"""
from harness import IS_CONTROL, PROGRAM, WORK_DIRECTORY, exit_with_verdict, require_condition
from harness import write_text
from hosts import Cluster

NODE_HOSTS = [0, 0, 0, 1, 2]
cluster = Cluster(
    WORK_DIRECTORY,
    NODE_HOSTS,
    ["--membership-directory", WORK_DIRECTORY + "/membership", "--common-directory", WORK_DIRECTORY,
     "--unavailable-timeout", 15, "--", PROGRAM],
    is_echoing=True,
)
cluster.start_nodes()
require_condition(cluster.wait_for_output("^step 20", 40), "the job has not reached step 20")
failed_host = 1 if IS_CONTROL else 0
cluster.isolate_host(failed_host)
require_condition(cluster.wait_for_output("evicted node", 40), "no node was evicted")
cluster.power_off_host(failed_host)
write_text(WORK_DIRECTORY + "/continue")
if not cluster.wait_for_exit(60):
    exit_with_verdict(1, "the job has not ended 60 s after the loss of one host")
statuses = cluster.get_exit_statuses()
if set(statuses.values()) != {0}:
    exit_with_verdict(1, f"after the loss of one host, the other nodes exit with {statuses}")
exit_with_verdict(0, "the job has survived the loss of one host")
