#!/usr/bin/env python3
"""Sums the jobs, faults, checks and product counters of a campaign. Usage: summarize.py
RESULTS_FILE...
"""
import collections
import json
import sys

results = [json.loads(line) for path in sys.argv[1:] for line in open(path)]
print(
    len(results),
    "jobs,",
    sum(bool(result["findings"]) for result in results),
    "with findings,",
    sum(result["steps"] for result in results),
    "steps",
)
print("profiles", dict(collections.Counter(result["profile"] for result in results)))
for key in ("faults", "checks", "totals"):
    total = collections.Counter()
    for result in results:
        total.update(result[key])
    print(key, sum(total.values()) if key == "faults" else "", dict(sorted(total.items())))
