"""The stages of a rank accumulate on its node until a barrier completes. In the control, the
barrier completes at once.
"""

from harness import IS_CONTROL, Job, PROGRAM, exit_with_verdict, wait_until, write_text

job = Job("job")
job.start_launcher(["--nodes", 3], [PROGRAM])
wait_until(lambda: IS_CONTROL or job.find_line("written") or job.has_exited(), 60)
write_text(job.get_path("arrive"))
status = job.wait_for_exit()
job.print_messages(4)
is_correct = status == 0 and job.find_line("^0 wrong") and not job.find_line("evicted")
exit_with_verdict(int(not is_correct), f"status {status}, output {job.lines}")
