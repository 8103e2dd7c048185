"""Ranks append equal lines to one file while two nodes crash in turn. In the control, the ranks'
lines differ. In every second job, the ranks hold a flock during their appends.
"""

from harness import (
    IS_CONTROL,
    Job,
    PROGRAM,
    exit_with_verdict,
    get_elapsed_time,
    read_text,
    require_condition,
    wait_until,
)

EXPECTED_LINE_COUNT = 4 * 3000
round_count = 0
while round_count < (4 if IS_CONTROL else 24) and get_elapsed_time() < 200:
    round_count += 1
    job = Job(f"job-{round_count}")
    arguments = ["distinct" if IS_CONTROL else "identical", "plain" if round_count % 2 else "flock"]
    job.start_launcher(["--nodes", 4], [PROGRAM, *arguments])

    def count_lines():
        return read_text(job.get_path("events.log")).count("\n")

    for node, line_count in ((1, 2000), (3, 7000)):
        require_condition(
            wait_until(lambda: count_lines() >= line_count, 40, 0.005),
            f"fewer than {line_count} lines after 40 s",
        )
        job.kill_nodes(node)
    status = job.wait_for_exit()
    print(f"round {round_count}: status {status}, {count_lines()} lines")
    if status != 0:
        job.print_messages()
        exit_with_verdict(1, f"status {status}")
    if count_lines() != EXPECTED_LINE_COUNT:
        exit_with_verdict(1, f"{count_lines()} lines instead of {EXPECTED_LINE_COUNT}, status 0")
exit_with_verdict(0, f"all lines were present in {round_count} jobs")
