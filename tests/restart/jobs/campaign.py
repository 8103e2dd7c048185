"""Runs solvers under random kills and pauses, and compares their results.

See docs/design/testing.md.

TIDEMARK_BINARY_DIRECTORY names the built programs. PYTHONPATH has tests/faults and bench/scripts.
"""

import argparse
import collections
import concurrent.futures
import random
import sys

from solver_jobs import FAULTS, SOLVERS, run_with_faults


def run_job(seed: int, options: argparse.Namespace) -> collections.Counter[str]:
    generator = random.Random(seed)
    solver = options.solvers[seed % len(options.solvers)]
    faults = generator.choices(options.kinds, k=options.faults_per_job)
    try:
        counts = run_with_faults(solver, faults, generator, f"--restart auto {options.job_options}")
    except (AssertionError, OSError) as error:
        print(f"seed {seed}, {solver}, {faults}: FAILED: {error}", flush=True)
        return collections.Counter({"failed jobs": 1})
    print(f"seed {seed}, {solver}: identical", flush=True)
    return counts + collections.Counter({"identical jobs": 1, f"{solver} faults": len(faults)})


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=0, help="of the first job")
    parser.add_argument("--jobs", type=int, default=42)
    parser.add_argument("--faults-per-job", type=int, default=5)
    parser.add_argument("--parallel", type=int, default=2, help="jobs at a time")
    parser.add_argument("--solvers", nargs="+", choices=SOLVERS, default=SOLVERS)
    parser.add_argument("--kinds", nargs="+", choices=FAULTS, default=FAULTS)
    parser.add_argument("--job-options", default="--max-replay-time 0.5", help="of tidemark run")
    options = parser.parse_args()
    seeds = range(options.seed, options.seed + options.jobs)
    totals: collections.Counter[str] = collections.Counter()
    with concurrent.futures.ProcessPoolExecutor(options.parallel) as executor:
        for counts in executor.map(run_job, seeds, [options] * options.jobs):
            totals += counts
    for name, count in sorted(totals.items()):
        print(f"{name}: {count}")
    return 1 if totals["failed jobs"] else 0


if __name__ == "__main__":
    sys.exit(main())
