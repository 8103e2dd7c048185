"""Ranks print under `tidemark node` while two nodes crash in turn. The control starts the same job
with `tidemark run`.
"""
import collections

from harness import (
    IS_CONTROL,
    Job,
    PROGRAM,
    exit_with_verdict,
    get_elapsed_time,
    require_condition,
    wait_until,
)

expected_lines = {f"line {rank} {index}" for rank in range(8) for index in range(6000)}
lost_count = repeated_count = round_count = 0
while (
    round_count < (3 if IS_CONTROL else 8)
    and get_elapsed_time() < 90
    and not (lost_count and repeated_count)
):
    round_count += 1
    job = Job(f"job-{round_count}")
    if IS_CONTROL:
        job.start_launcher(["--nodes", 4, "--workers", 8], [PROGRAM])
    else:
        job.define_nodes(
            ["127.0.0.1"] * 4,
            ["--workers", 8, "--membership-directory", job.get_path("tmp")],
            [PROGRAM],
        )
        job.start_nodes()
    for node, line_count in ((1, 8000), (3, 28000)):
        require_condition(
            wait_until(lambda: len(job.lines) >= line_count, 40, 0.005),
            f"fewer than {line_count} lines after 40 s",
        )
        job.kill_nodes(node)
    status = job.wait_for_exit()
    require_condition(status == 0, f"status {status}")
    lost_lines = sorted(expected_lines - set(job.lines))
    repeated_lines = [line for line, count in collections.Counter(job.lines).items() if count > 1]
    print(f"round {round_count}: lost {lost_lines[:6]}, repeated {repeated_lines[:6]}")
    lost_count, repeated_count = lost_count + len(lost_lines), repeated_count + len(repeated_lines)
exit_with_verdict(
    int(lost_count + repeated_count > 0),
    f"{repeated_count} lines repeated and {lost_count} lost in {round_count} jobs with status 0",
)
