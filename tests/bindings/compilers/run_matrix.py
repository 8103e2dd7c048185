"""Builds the matrix of Fortran argument forms with pkg-config, and runs it with two ranks.

It works in the current directory, and needs `tidemark` in PATH. A case must give the right value,
or end the job because of a copy. Prints the number of each outcome, and lists the failed cases.
"""
import argparse
import collections
import random
import re
import subprocess
import sys

import generate_matrix

SEED = 1


def is_miscompiled_by_gfortran(case):
    """These are wrong without Tidemark too; see the finding fortran_section_is_miscompiled."""
    return (case.actual == "associate_name" and case.form in ("explicit_shape", "assumed_size")
            or case.actual == "component" and case.form == "pointer")


def is_copied_inline(case):
    """Without the plugin these are missed; see the finding fortran_inline_copy_is_stale."""
    return case.group == "copy" and ("component" in case.actual or case.form == "contiguous")


def may_be_copied(case):
    return case.group == "copy" and case.actual != "columns" and (
        case.form != "assumed_shape" or "component" in case.actual)


def select_cases(support, sample_size):
    cases = [case for case in generate_matrix.list_cases()
             if (support == "flang" or not is_miscompiled_by_gfortran(case))
             and (support != "options" or not is_copied_inline(case))]
    if sample_size is None:
        return cases
    # Each error costs a job, so a sample has fewer copies.
    generator = random.Random(SEED)
    return [case for group, count in (("optimizer", sample_size), ("copy", sample_size // 4))
            for case in generator.sample([case for case in cases if case.group == group], count)]


def build_program(compiler, options):
    def get_flags(kind):
        return subprocess.check_output(["pkg-config", kind, "tidemark-fortran"], text=True).split()

    subprocess.run([compiler, "-w", "-O2", "-c", "halos.f90", *get_flags("--cflags")], check=True)
    subprocess.run([compiler, "-w", *options, *get_flags("--cflags"), "cases.f90", "harness.f90",
                    "main.f90", "halos.o", *get_flags("--libs"), "-o", "program"], check=True)


def run_cases(case_count, error_pattern):
    """Returns `ok`, `WRONG` or `error` for each case."""
    outcomes = []
    while len(outcomes) < case_count:
        job = subprocess.run(["tidemark", "run", "--nodes", "2", "--", "./program",
                              str(len(outcomes))],
                             text=True, capture_output=True, stdin=subprocess.DEVNULL)
        outcomes += re.findall(r"^END (\w+)", job.stdout, re.MULTILINE)
        if job.returncode != 0 and re.search(error_pattern, job.stderr):
            outcomes.append("error")
        elif job.returncode != 0 or len(outcomes) < case_count or "temporary" in job.stderr:
            sys.exit(f"case {len(outcomes)} ended with status {job.returncode}: {job.stderr}")
    return outcomes


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sample-size", type=int, help="by default, all cases run")
    parser.add_argument("support", choices=["plugin", "options", "flang"])
    parser.add_argument("compiler")
    parser.add_argument("options", nargs=argparse.REMAINDER)
    arguments = parser.parse_args()
    cases = select_cases(arguments.support, arguments.sample_size)
    generate_matrix.write_sources(cases)
    build_program(arguments.compiler, arguments.options)
    location = "" if arguments.support == "options" else r".*At line \d+ of file \S*main\.f90"
    outcomes = run_cases(len(cases), "temporary copy of a shared array" + location)
    print(dict(collections.Counter(outcomes)))
    failures = [f"{outcome}: {case}" for case, outcome in zip(cases, outcomes)
                if outcome == "WRONG" or outcome == "error" and not may_be_copied(case)]
    sys.exit("\n".join(failures) or 0)


if __name__ == "__main__":
    main()
