"""A node crashes in a job that stores an OpenMP sum of doubles, first with a small and then with a
large rank. The control stores an integer sum.
"""

from harness import IS_CONTROL, Job, PROGRAM, exit_with_verdict, require_condition, write_text

for private_size_mib in (0, 40):
    job = Job(f"job-{private_size_mib}")
    job.environment.update(OMP_NUM_THREADS="4", OMP_WAIT_POLICY="passive")
    job.start_launcher(
        ["--nodes", 3], [PROGRAM, "integer" if IS_CONTROL else "real", private_size_mib]
    )
    job.wait_for_line("waiting")
    print("rank 1 is_protected:", job.get_rank_status(1).get("is_protected"))
    job.kill_nodes(1)
    write_text(job.get_path("continue"))
    status = job.wait_for_exit()
    job.print_messages(5)
    require_condition(status is not None, "the job did not end")
    if status != 0:
        exit_with_verdict(1, f"with {private_size_mib} MiB, one crash gave the status {status}")
exit_with_verdict(0, "both jobs survived the crash")
