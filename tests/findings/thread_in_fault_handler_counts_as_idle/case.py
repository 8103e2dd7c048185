"""A second thread writes shared memory while the initial thread uses a lock. One node is killed at
step 170. In the control, the second thread ends before the acquire.
"""
from harness import IS_CONTROL, Job, PROGRAM, exit_with_verdict, require_condition

for attempt in range(1, 6):
    job = Job(f"job-{attempt}")
    job.start_launcher(["--nodes", 3], [PROGRAM, "serial" if IS_CONTROL else "overlap"])
    job.wait_for_line("^step 170$")
    job.kill_nodes(1)
    status = job.wait_for_exit(40)
    divergence = job.find_line("rank . is lost.*it diverged at commit [^.]*")
    if divergence or job.find_line("MISMATCH"):
        exit_with_verdict(1, f"job {attempt}, status {status}: {divergence and divergence[0]}")
    require_condition(status == 0 and job.find_line("finished"), f"exit status {status}")
exit_with_verdict(0, "5 jobs survived the crash")
