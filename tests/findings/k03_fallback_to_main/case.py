"""One subprocess makes a restartable rank start in main after a crash. The control has the crash
without the subprocess.
"""

from harness import IS_CONTROL, Job, PROGRAM, exit_with_verdict, require_condition, write_text

EXPECTED_COUNTS = "60 20 20 20"
wrong_results = []
for mode in ("barrier_count", "position"):
    job = Job(mode)
    job.start_launcher(["--nodes", 3], [PROGRAM, mode, "none" if IS_CONTROL else "system"])
    job.wait_for_line("waiting")
    job.kill_nodes(1)
    write_text(job.get_path("continue"))
    status = job.wait_for_exit()
    job.print_messages(4)
    require_condition(status == 0 or (status and not IS_CONTROL), f"{mode}: status {status}")
    counts = job.wait_for_line("counts (.*)")[1] if status == 0 else None
    print(f"{mode}: status {status}, counts {counts}, expected {EXPECTED_COUNTS}")
    if status == 0 and counts != EXPECTED_COUNTS:
        wrong_results.append(f"{mode} gave {counts}")
exit_with_verdict(
    int(bool(wrong_results)), "; ".join(wrong_results) or "no wrong result with status 0"
)
