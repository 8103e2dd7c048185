"""Each node has its own boot ID and its own directory "local", to which a command of system()
writes. Node 1 then crashes. Its rank must read its own file or be reported as lost, and must
continue if it uses no path. SCENARIOS lists the arguments of program.c. The control has no crash.
"""

import os
import uuid

from harness import IS_CONTROL, Job, PROGRAM, exit_with_verdict, require_condition, write_text

MOUNT_SCRIPT = (
    "mount --bind disk-$0 local && mount --bind boot-id-$0 /proc/sys/kernel/random/boot_id"
    ' && exec "$@"'
)

failed_scenarios = []
for scenario in os.environ["SCENARIOS"].split():
    if IS_CONTROL and scenario == "without_path":
        continue
    job = Job(scenario)
    os.mkdir(job.get_path("local"))
    job.define_nodes(["127.0.0.1"] * 3, [], [PROGRAM, scenario])
    for node, command in job.node_commands.items():
        os.mkdir(job.get_path(f"disk-{node}"))
        write_text(job.get_path(f"boot-id-{node}"), f"{uuid.uuid4()}\n")
        command[:0] = ["unshare", "--mount", "sh", "-c", MOUNT_SCRIPT, node]
    job.start_nodes()
    for rank in range(3):
        job.wait_for_line(f"waiting {rank}")
    if not IS_CONTROL:
        job.kill_nodes(1)
    write_text(job.get_path("continue"))
    status = job.wait_for_exit()
    job.print_messages(4)
    require_condition(status is not None, "the job did not end")
    expected_line = "rank 1 read 1" if status == 0 else "rank 1 is lost"
    if status != 0 if scenario == "without_path" else not job.find_line(expected_line):
        failed_scenarios.append(f"{scenario} (status {status})")
exit_with_verdict(int(bool(failed_scenarios)), f"wrong results: {failed_scenarios}")
