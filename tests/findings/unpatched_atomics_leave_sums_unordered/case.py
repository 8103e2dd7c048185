"""A node crashes after its rank has printed OpenMP sums, and before its next commit. Each build of
run.sh has one job."""

import glob
import os

from harness import Job, exit_with_verdict, require_condition, write_text

failed_builds = []
for path in sorted(glob.glob("build-*")):
    job = Job("job-" + path)
    job.environment.update(OMP_NUM_THREADS="4", OMP_WAIT_POLICY="passive")
    job.start_launcher(["--nodes", 3], [os.path.abspath(path)])
    job.wait_for_line("waiting")
    job.kill_nodes(1)
    write_text(job.get_path("continue"))
    status = job.wait_for_exit()
    require_condition(status is not None, f"the job of {path} did not end")
    print(path, "has the status", status)
    if status != 0:
        failed_builds.append(path)
        print(next((line[:200] for line in job.messages if "is lost" in line), ""))
exit_with_verdict(
    int(bool(failed_builds)), f"one crash ended the jobs of {failed_builds or 'no build'}"
)
