"""Measures the bytes that a healthy rank writes per step if a second thread writes its output. In
the control, the initial thread writes it.
"""

from harness import IS_CONTROL, Job, PROGRAM, exit_with_verdict, require_condition

CONSTANT_SIZE_KIB = 32 << 10

job = Job("job")
job.start_launcher(["--nodes", 3], [PROGRAM] if IS_CONTROL else [PROGRAM, "depth"])
step_size_kib = int(job.wait_for_line(r"(\d+) KiB per step", 150)[1])
require_condition(job.wait_for_exit() == 0, "the job failed")
exit_with_verdict(
    int(step_size_kib > CONSTANT_SIZE_KIB // 2), f"rank 0 wrote {step_size_kib} KiB per step"
)
