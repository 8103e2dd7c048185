"""Ranks race to create and remove paths while two nodes crash in turn. The ranks are nearly always
inside such a call. The control has no crash.
"""
import glob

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

EXPECTED_COUNTS = "1500 1500"
round_count = 0
while round_count < 6 and get_elapsed_time() < 40:
    round_count += 1
    job = Job(f"job-{round_count}")
    job.start_launcher(["--nodes", 4, "--workers", 8], [PROGRAM])

    def find_last_index():
        paths = glob.glob(f"{job.get_path('claim-')}*")
        return max((int(path.rsplit("-", 1)[1]) for path in paths), default=0)

    for node, index in () if IS_CONTROL else ((1, 220), (3, 820)):
        require_condition(
            wait_until(lambda: find_last_index() >= index, 60, 0.005), f"no path {index} after 60 s"
        )
        job.kill_nodes(node)
    status = job.wait_for_exit()
    counts = read_text(job.get_path("result"))
    print(f"round {round_count}: status {status}, successful creations and removals: {counts}")
    if status != 0 or counts != EXPECTED_COUNTS:
        job.print_messages()
        exit_with_verdict(1, f"status {status}, and '{counts}' instead of '{EXPECTED_COUNTS}'")
exit_with_verdict(0, f"each path had one creator and one remover in {round_count} jobs")
