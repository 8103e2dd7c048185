"""Three hosts and a spare. The program closes a pipe just after tdm_init_worker; in the control,
just before. Once `tidemark status` shows all ranks as protected, host 1 loses power.
"""
import time

from harness import IS_CONTROL, WORK_DIRECTORY, exit_with_verdict, wait_until
from hosts import Cluster

cluster = Cluster(
    WORK_DIRECTORY,
    list(range(4)),
    ["--spares", 1, "--workers", 6, "--", WORK_DIRECTORY + "/worker", int(not IS_CONTROL)],
)


def list_ranks():
    return cluster.get_status(0).get("ranks", [])


cluster.start_nodes()
if not cluster.wait_for_steps(20, 30) or not wait_until(
    lambda: sum(rank["is_protected"] for rank in list_ranks()) == 6, 60, 1
):
    exit_with_verdict(2, "the ranks did not become protected")
time.sleep(10)
cluster.power_off_host(1)
start_time = time.monotonic()
if not cluster.wait_for_output("evicted node 1", 45):
    exit_with_verdict(2, "node 1 was not evicted")
eviction_seconds = time.monotonic() - start_time
has_spare_ranks = wait_until(lambda: any(rank["node"] == 3 for rank in list_ranks()), 20, 1)
print("\n".join(f"node {node}: {line[:200]}" for node, line in cluster.lines))
print("the node of each rank:", [rank["node"] for rank in list_ranks()])
exit_with_verdict(
    int(eviction_seconds > 15 or not has_spare_ranks),
    (
        f"all ranks were protected; the eviction took {eviction_seconds:.0f} s, and the spare "
        f"{'took over the lost ranks' if has_spare_ranks else 'had no rank 20 s later'}"
    ),
)
