#!/usr/bin/env python3
"""Writes the rows into the manual's restart-cases.md, between the markers of each file of rows:

    <!-- BEGIN ROWS wrappers -->
    <!-- END ROWS -->
"""

import re
import sys

from driver.table import CONTRACT_DIRECTORY, EXACT, REFUSED, UNVERIFIED, load_rows

MANUAL_PATH = CONTRACT_DIRECTORY.parent.parent / "docs/reference/restart-cases.md"
SECTION = re.compile(r"(<!-- BEGIN ROWS (\w+) -->\n).*?(<!-- END ROWS -->)", re.DOTALL)
OUTCOMES = (EXACT, UNVERIFIED, REFUSED)


def format_table(rows):
    lines = ["| Case | Outcome | Test |", "|---|---|---|"]
    for row in sorted(rows, key=lambda row: OUTCOMES.index(row.outcome)):
        description = row.description.removesuffix(".").replace("|", "\\|")
        lines.append(f"| {description} | {row.outcome} | `{row.name}` |")
    return "\n".join(lines)


def update_tables(text, rows):
    """Returns `text` with current tables. Each file that has rows needs its markers."""
    missing_rules = {row.rule for row in rows} - {match[2] for match in SECTION.finditer(text)}
    if missing_rules:
        raise ValueError(f"{MANUAL_PATH} has no markers for {', '.join(sorted(missing_rules))}")
    return SECTION.sub(
        lambda match: f"{match[1]}\n{format_table(row for row in rows if row.rule == match[2])}"
        f"\n\n{match[3]}", text)


def main():
    MANUAL_PATH.write_text(update_tables(MANUAL_PATH.read_text(), list(load_rows().values())))


if __name__ == "__main__":
    sys.exit(main())
