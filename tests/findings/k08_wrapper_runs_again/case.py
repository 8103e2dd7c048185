"""A wrapper script prepares the program's result file, and the node crashes once. The control
omits the crash.
"""

from harness import (
    IS_CONTROL,
    Job,
    PROGRAM,
    exit_with_verdict,
    read_text,
    require_condition,
    write_text,
)

WRAPPERS = {
    "header": (
        f"export RESULT_FILE=result-$TIDEMARK_RANK.csv; echo step > $RESULT_FILE; exec {PROGRAM}"
    ),
    "environment_name": (
        f"export RESULT_FILE=$(mktemp -p .); echo step >> $RESULT_FILE; {PROGRAM} && mv"
        " $RESULT_FILE result-$TIDEMARK_RANK.csv"
    ),
}
expected_rows = ["step"] + [str(step) for step in range(100)]
violations = []
for name, script in WRAPPERS.items():
    job = Job(name)
    job.start_launcher(["--nodes", 3], ["sh", "-c", script])
    job.wait_for_line("waiting")
    if not IS_CONTROL:
        job.kill_nodes(1)
    write_text(job.get_path("continue"))
    status = job.wait_for_exit()
    job.print_messages(4)
    require_condition(status == 0 or (status and not IS_CONTROL), f"{name}: status {status}")
    rows = read_text(job.get_path("result-1.csv")).split()
    print(f"{name}: status {status}, {len(rows)} of 101 rows, beginning with {rows[:3]}")
    if status == 0 and rows != expected_rows:
        violations.append(f"{name} left {len(rows)} of 101 rows")
exit_with_verdict(int(bool(violations)), "; ".join(violations) or "no rows were lost with status 0")
