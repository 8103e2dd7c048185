"""A committed RDRAND value must survive one crash under --replication replay. The control omits
the crash.
"""

from harness import (
    IS_CONTROL,
    Job,
    PROGRAM,
    exit_with_verdict,
    read_text,
    require_condition,
    write_text,
)

require_condition("rdrand" in read_text("/proc/cpuinfo"), "the processor lacks RDRAND")
job = Job("job")
job.start_launcher(["--nodes", 3, "--workers", 6, "--replication", "replay"], [PROGRAM, 100])
committed_value = job.wait_for_line(r"committed (\w+)")[1]
job.wait_for_line("waiting")
print("rank 2 is_replicated_by_replay:", job.get_rank_status(2).get("is_replicated_by_replay"))
if not IS_CONTROL:
    job.kill_nodes(1)
write_text(job.get_path("continue"))
status = job.wait_for_exit()
job.print_messages()
final_match = job.find_line(r"final (\w+)")
if status != 0 or not final_match:
    exit_with_verdict(2 if IS_CONTROL else 1, f"one crash ended the job with status {status}")
exit_with_verdict(
    int(final_match[1] != committed_value),
    f"committed {committed_value}, read {final_match[1]} at the end, status 0",
)
