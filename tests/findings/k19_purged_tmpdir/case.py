"""The job's membership store becomes useless while it runs, and then one node crashes. The control
leaves the store intact.
"""
import glob
import shutil
import subprocess
import time

from harness import IS_CONTROL, Job, PROGRAM, exit_with_verdict, run_shell, wait_until, write_text

lost_jobs = []
for scenario in ("one_host_purged", "one_host_full", "unshared_directory"):
    job = Job(scenario)
    options = ["--unavailable-timeout", 12]
    if scenario != "unshared_directory":
        run_shell(f'mount -t tmpfs -o size=8m,mode=700 tmpfs {job.get_path("tmp")}')
        job.start_launcher(
            ["--nodes", 3, "--checkpoint-directory", job.directory, *options], [PROGRAM]
        )
    else:
        options += [
            "--membership-directory",
            job.get_path("tmp" if IS_CONTROL else "host-%n/tmp"),
            "--start-timeout",
            10,
        ]
        job.define_nodes(job.create_network(3), options, [PROGRAM])
        job.start_nodes()
    wait_until(lambda: job.find_line("step 50") or job.has_exited(), 40)
    if not job.find_line("step 50"):
        job.print_messages(3)
        print(f"{scenario}: the job did not start")
        if not job.find_line("--membership-directory is not the same directory"):
            lost_jobs.append(scenario)
        job.stop_job()
        continue
    if not IS_CONTROL and scenario.endswith("purged"):
        for path in glob.glob(job.get_path("tmp/*")):
            shutil.rmtree(path, ignore_errors=True)
    if not IS_CONTROL and scenario.endswith("full"):
        subprocess.run(
            ["dd", "if=/dev/zero", "bs=4k", "of=" + job.get_path("tmp/filler")],
            stderr=subprocess.DEVNULL,
        )
    time.sleep(5)
    job.kill_nodes(0)
    time.sleep(2)
    write_text(job.get_path("continue"))
    status = job.wait_for_exit(28)
    job.print_messages(4)
    job.stop_job()
    print(f"{scenario}: status {status}")
    if status != 0:
        lost_jobs.append(scenario)
exit_with_verdict(int(bool(lost_jobs)), f"jobs that one crash ended: {lost_jobs}")
