"""Runs rows in parallel, and prints one line for each row and launch mode."""

import collections
import concurrent.futures
import textwrap
import time

from driver import verdict
from driver.job import JobRequest, run_isolated_job
from driver.programs import ProgramBuilder

MAX_PRINTED_LINE_COUNT = 30


def describe_job(title, result):
    lines = list(dict.fromkeys(result.messages.splitlines()))[-MAX_PRINTED_LINE_COUNT:]
    return [f"{title}: exit statuses {result.exit_statuses}, finished ranks "
            f"{sorted(result.finished_ranks)}, restarts {result.restarts}",
            *(f"  {line[:400]}" for line in lines)]


class Runner:
    def __init__(self, prefix, temporary_directory, is_verbose):
        self.prefix, self.temporary_directory = prefix, temporary_directory
        self.is_verbose = is_verbose
        self.builder = ProgramBuilder(prefix, temporary_directory)

    def run_job(self, row, launch_mode, has_faults):
        request = JobRequest(row, launch_mode, has_faults, self.prefix,
                             *self.builder.build_row(row))
        return run_isolated_job(request, self.temporary_directory)

    def compare_jobs(self, row, launch_mode):
        """Returns the outcome, the violations, and the lines that explain them."""
        reference = self.run_job(row, launch_mode, has_faults=False)
        if row.fails_without_fault:
            result = reference
        elif set(reference.exit_statuses) != {0}:
            return "ERROR", ["the undisturbed job failed"], describe_job("undisturbed", reference)
        else:
            result = verdict.join_attempts(reference,
                                           self.run_job(row, launch_mode, has_faults=True))
        outcome = verdict.classify_result(reference, result)
        details = verdict.list_differences(reference, result) + describe_job("job", result)
        if self.is_verbose:
            details += [f"files: {sorted(result.files)}", f"output: {result.output[:2000]}",
                        f"local paths: {result.local_paths}"]
        return outcome, verdict.list_violations(row, result, outcome), details

    def check_row(self, row, launch_mode):
        """Returns the outcome if the row has passed, and otherwise "FAILED"."""
        start_time = time.monotonic()
        try:
            outcome, violations, details = self.compare_jobs(row, launch_mode)
        except RuntimeError as error:
            outcome, violations, details = "ERROR", [str(error)], []
        text = (f"{'FAIL' if violations else 'PASS'} {outcome:10} {launch_mode:8} {row.name} "
                f"({time.monotonic() - start_time:.1f} s)\n")
        if violations or self.is_verbose:
            lines = [*violations, f"faults: {' '.join(map(str, row.faults))}; options: "
                     f"{' '.join(row.options)}", *details]
            text += textwrap.indent("\n".join(lines), "    ") + "\n"
        print(text, end="", flush=True)
        return "FAILED" if violations else outcome

    def check_rows(self, cases, job_count):
        """Returns whether all pairs of a row and a launch mode in `cases` have passed."""
        executor = concurrent.futures.ThreadPoolExecutor(job_count)
        try:
            outcomes = list(executor.map(lambda case: self.check_row(*case), cases))
        finally:
            executor.shutdown(cancel_futures=True)
        print(", ".join(f"{count} {outcome}"
                        for outcome, count in sorted(collections.Counter(outcomes).items())))
        return "FAILED" not in outcomes
