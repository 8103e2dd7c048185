"""A node crashes after its rank has retried a refused call with a smaller size, and before that
rank's next commit. The control has no crash.
"""

from harness import IS_CONTROL, Job, PROGRAM, exit_with_verdict, write_text

statuses = {}
for call_name in ("tdm_map_region", "tdm_allocate_memory"):
    job = Job(call_name)
    job.start_launcher(
        ["--nodes", 3, "--workers", 6, "--memory-limit", "512M"], [PROGRAM, call_name]
    )
    job.wait_for_line("refusal_count [1-9]")
    if not IS_CONTROL:
        job.kill_nodes(0)
    write_text(job.get_path("continue"))
    statuses[call_name] = job.wait_for_exit()
    job.print_messages(3)
exit_with_verdict(int(set(statuses.values()) != {0}), f"the jobs' statuses are {statuses}")
