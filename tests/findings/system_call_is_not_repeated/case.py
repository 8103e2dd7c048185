"""A node crashes after system() has returned, and before the next commit. A replay must skip the
command, also if that has used a descriptor of the rank.
The control has no crash.
"""

from pathlib import Path

from harness import IS_CONTROL, Job, PROGRAM, exit_with_verdict, write_text

for index, command in enumerate(("true", "echo child", "echo child >&2", "echo child >&9")):
    job = Job(f"job-{index}")
    job.start_launcher(["--nodes", 3], [PROGRAM, f"{command}; echo once >>commands; exit 7"])
    job.wait_for_line("waiting")
    if not IS_CONTROL:
        job.kill_nodes(1)
    write_text(job.get_path("continue"))
    status = job.wait_for_exit()
    job.print_messages(4)
    if status != 0:
        exit_with_verdict(1, f"{command}: status {status}")
    total = job.wait_for_line("total (.*)")[1]
    texts = [Path(job.get_path(name)).read_text() for name in ("commands", "data")]
    expected_data = "before\nchild\nafter\n" if "9" in command else "before\nafter\n"
    if total != "107" or texts != ["once\n", expected_data]:
        exit_with_verdict(1, f"{command}: total {total}, files {texts}")
exit_with_verdict(0, "each command ran once")
