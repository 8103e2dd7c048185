"""A node crashes after its rank has made an unverifiable call and an output, and before its next
commit. The control omits that call.
"""

from harness import IS_CONTROL, Job, PROGRAM, exit_with_verdict, require_condition, write_text

statuses = {}
for scenario in ["none"] if IS_CONTROL else ["poll", "import"]:
    job = Job(scenario)
    job.environment.update(OMP_NUM_THREADS="1", PYTHONPATH=job.environment["PACKAGE_PATH"])
    job.start_launcher(["--nodes", 3], [PROGRAM, scenario])
    job.wait_for_line("waiting")
    job.kill_nodes(1)
    write_text(job.get_path("continue"))
    statuses[scenario] = job.wait_for_exit()
    print(*(message for message in job.messages if "is lost" in message))
    require_condition(statuses[scenario] is not None, "the job did not end")
exit_with_verdict(int(any(statuses.values())), f"the statuses after one crash are {statuses}")
