"""Node 1 pauses for up to 25 s, below the failure timeout of 30 s, while a rank of node 0 polls a
lock or signals a condition. The control has no pause.
"""

import signal

from harness import (
    IS_CONTROL,
    Job,
    PROGRAM,
    exit_with_verdict,
    read_text,
    send_signal,
    wait_until,
)

LIMIT_MIB = 200


def get_resident_mib(pid):
    return int(read_text(f"/proc/{pid}/statm").split()[1]) >> 8


sizes_mib = {}
for call_name in ("tdm_try_acquire_lock", "tdm_signal_condition"):
    job = Job(call_name)
    job.start_launcher(
        ["--nodes", 3, "--workers", 6, "--restart", "phases", "--memory-limit", f"{LIMIT_MIB}M"],
        [PROGRAM, call_name],
    )
    job.wait_for_line("ready")
    if not IS_CONTROL:
        send_signal(-job.get_node_pid(1), signal.SIGSTOP)
    wait_until(lambda: get_resident_mib(job.get_node_pid(0)) > 2 * LIMIT_MIB, 25)
    sizes_mib[call_name] = get_resident_mib(job.get_node_pid(0))
    job.print_messages(3)
    job.stop_job()
exit_with_verdict(
    int(max(sizes_mib.values()) > LIMIT_MIB),
    f"with a limit of {LIMIT_MIB} MiB, the resident sizes of node 0 in MiB are {sizes_mib}",
)
