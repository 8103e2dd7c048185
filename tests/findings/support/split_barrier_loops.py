"""Compares runs of split_barrier_loops.c with and without a restart. The control has no restart."""

import itertools

from harness import IS_CONTROL, Job, PROGRAM, exit_with_verdict, require_condition

JOB_INDICES = itertools.count()


def run_job(operations, failing_arrival):
    """Returns the line with the result, or None if the job fails."""
    job = Job(f"job-{next(JOB_INDICES)}")
    job.start_launcher(
        ["--nodes", 2, "--restart", "phases"], [PROGRAM, failing_arrival, *operations.split()]
    )
    if job.wait_for_exit() != 0:
        job.print_messages(2)
        return None
    require_condition(
        failing_arrival == 0 or "restart_count 0" not in job.lines, "rank 1 did not restart"
    )
    return job.lines[-1]


def compare_restarts(cases):
    """`cases` maps a program's operations to the numbers of the arrivals after which it fails."""
    failure_count = 0
    for operations, arrivals in cases.items():
        expected = run_job(operations, 0)
        require_condition(expected is not None, f"{operations!r} fails without a restart")
        for arrival in arrivals:
            actual = run_job(operations, 0 if IS_CONTROL else arrival)
            if actual != expected:
                print(f"{operations!r}, arrival {arrival}: {actual!r}, expected {expected!r}")
                failure_count += 1
    exit_with_verdict(int(failure_count != 0), f"{failure_count} runs failed or had another result")
