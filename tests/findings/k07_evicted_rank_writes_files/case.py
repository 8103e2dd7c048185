"""A host is cut off, and its rank restarts elsewhere. The old process must not write after its
successor has. The control has an ordinary thread and a silent partition.
"""
import os
import shutil
import time

from harness import (
    IS_CONTROL,
    Job,
    PROGRAM,
    exit_with_verdict,
    read_text,
    require_condition,
    wait_until,
)

require_condition(shutil.which("nft"), "nft is not in PATH")
scenarios = (
    [("thread", "partition")]
    if IS_CONTROL
    else [scenario.split("/") for scenario in os.environ["SCENARIOS"].split()]
)
violations = []
for index, (writer, fault) in enumerate(scenarios):
    job = Job(f"{writer}-{fault}-{index}")
    job.define_nodes(
        job.create_network(3), ["--membership-directory", job.get_path("tmp")], [PROGRAM, writer]
    )
    job.start_nodes()

    def read_ticks():
        return read_text(job.get_path("ticks.log")).split()

    require_condition(wait_until(lambda: len(read_ticks()) > 100, 40), "rank 1 wrote no 100 ticks")
    require_condition(set(read_ticks()) == {"0"}, "rank 1 restarted before the fault")
    if fault == "partition":
        job.disconnect_host(1)
    else:
        job.run_on_host(
            1,
            (
                "nft 'table ip faults { chain input { type filter hook input priority 0; iifname"
                " eth0 meta l4proto tcp reject with tcp reset; iifname eth0 reject; }; }'"
            ),
        )
    require_condition(wait_until(lambda: "1" in read_ticks(), 45), "rank 1 did not restart")
    time.sleep(5)
    ticks = read_ticks()
    stale_count = ticks[ticks.index("1"):].count("0")
    job.print_messages(4)
    job.stop_job()
    print(
        f"{writer}, {fault}: the old process wrote {stale_count} lines after the first of its"
        " successor"
    )
    if stale_count:
        violations.append(f"{writer}/{fault}: {stale_count}")
exit_with_verdict(
    int(bool(violations)), "writes after the restart: " + (", ".join(violations) or "none")
)
