"""TMPDIR of a job on one host is emptied. Then each node in turn crashes and is restarted, so the
job needs the new processes to find its store. The control leaves TMPDIR intact.
"""
import glob
import shutil

from harness import IS_CONTROL, Job, PROGRAM, exit_with_verdict, run_shell, wait_until, write_text

job = Job("job")
job.start_launcher(["--nodes", 3, "--checkpoint-directory", job.directory], [PROGRAM])
job.wait_for_line("step 50")
for path in [] if IS_CONTROL else glob.glob(job.get_path("tmp/*")):
    shutil.rmtree(path, ignore_errors=True)


def has_rejoined(node):
    later_messages = "\n".join(job.messages).partition(f"node {node} joined")[2]
    return "all shard copies are complete" in later_messages


for node in range(3):
    job.kill_nodes(node)
    run_shell(f"tidemark restart --run-directory job/run --node-index {node}")
    if not wait_until(lambda: has_rejoined(node), 40):
        job.print_messages()
        exit_with_verdict(1, f"node {node} did not rejoin")
write_text(job.get_path("continue"))
status = job.wait_for_exit(30)
exit_with_verdict(int(status != 0), f"all nodes rejoined, and the job has status {status}")
