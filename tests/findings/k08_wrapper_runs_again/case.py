"""A wrapper script prepares the program's result file, and the node crashes once. The control
omits the crash.
"""
import os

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
    "removal": f"export RESULT_FILE=result-$TIDEMARK_RANK.csv; rm -f $RESULT_FILE; exec {PROGRAM}",
    "longer_template": (
        "export RESULT_FILE=result-$TIDEMARK_RANK.csv; printf '%-1000s\\n' step >$RESULT_FILE;"
        f" exec {PROGRAM}"
    ),
}
COMMANDS = {name: ["sh", "-c", script] for name, script in WRAPPERS.items()}
if "SCRIPT_PATH" in os.environ:
    COMMANDS = {"removal_before_import": ["/usr/bin/python3", os.environ["SCRIPT_PATH"]]}
violations = []
for name, command in COMMANDS.items():
    expected_rows = ([] if "removal" in name else ["step"]) + [str(step) for step in range(100)]
    job = Job(name)
    job.environment["PYTHONPATH"] = os.environ["WORKER_PYTHONPATH"]
    job.start_launcher(["--nodes", 3], command)
    job.wait_for_line("waiting")
    if not IS_CONTROL:
        job.kill_nodes(1)
    write_text(job.get_path("continue"))
    status = job.wait_for_exit()
    job.print_messages(4)
    require_condition(status == 0 or (status and not IS_CONTROL), f"{name}: status {status}")
    rows = read_text(job.get_path("result-1.csv")).split()
    print(f"{name}: status {status}, {len(rows)} rows, beginning with {rows[:3]}")
    if status != 0 or rows != expected_rows:
        violations.append(f"{name} left {len(rows)} of {len(expected_rows)} rows, status {status}")
exit_with_verdict(int(bool(violations)), "; ".join(violations) or "no rows were lost")
