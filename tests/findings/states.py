#!/usr/bin/env python3
"""Sets the state of findings in states.txt. Usage: states.py open|fixed|slow NAME...

For `fixed` and `slow`, it also deletes FINDING.md and the test's entry in the known
issues, and with an issue's last test the issue.
"""

import collections
import re
import sys
from pathlib import Path

FINDINGS_DIRECTORY = Path(__file__).resolve().parent
STATES_PATH = FINDINGS_DIRECTORY / "states.txt"
KNOWN_ISSUES_PATH = FINDINGS_DIRECTORY.parents[1] / "docs/reference/known-issues.md"
STATES = ("open", "fixed", "slow")

Finding = collections.namedtuple("Finding", "state name seconds")


def read_findings():
    rows = [line.split() for line in STATES_PATH.read_text().splitlines() if line[:1] not in "#"]
    return [Finding(state, name, int(seconds)) for state, name, seconds in rows]


def list_tests_of_known_issues():
    return re.findall(r"\w+", " ".join(re.findall(r"Test: (.*)", KNOWN_ISSUES_PATH.read_text())))


def remove_known_issue(name):
    section = KNOWN_ISSUES_PATH.read_text()
    section = re.sub(rf", `{name}`|`{name}`, |^- .*Test: `{name}`\.\n", "", section,
                     flags=re.MULTILINE)
    section = re.sub(r"^## .*\n\n+(?=##|\Z)", "", section, flags=re.MULTILINE)
    KNOWN_ISSUES_PATH.write_text(section.rstrip() + "\n")


def set_state(name, state):
    text, count = re.subn(rf"^\w+ +(?={re.escape(name)} )", f"{state:6}", STATES_PATH.read_text(),
                          flags=re.MULTILINE)
    if count != 1:
        sys.exit(f"states.txt lists {name} {count} times")
    STATES_PATH.write_text(text)
    if state != "open":
        (FINDINGS_DIRECTORY / name / "FINDING.md").unlink(missing_ok=True)
        remove_known_issue(name)


if __name__ == "__main__":
    if len(sys.argv) < 3 or sys.argv[1] not in STATES:
        sys.exit(__doc__)
    for finding_name in sys.argv[2:]:
        set_state(finding_name, sys.argv[1])
