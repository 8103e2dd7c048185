"""Checks that states.txt, the findings' directories and the known issues agree."""

import unittest

from states import FINDINGS_DIRECTORY, STATES, list_tests_of_known_issues, read_findings


def list_directories_with(file_name):
    return [path.parent.name for path in FINDINGS_DIRECTORY.glob(f"*/{file_name}")]


def list_open_findings():
    return [finding.name for finding in read_findings() if finding.state == "open"]


class StatesTest(unittest.TestCase):
    def test_each_script_has_one_state(self):
        findings = read_findings()
        self.assertCountEqual([finding.name for finding in findings],
                              list_directories_with("run.sh"))
        self.assertLessEqual({finding.state for finding in findings}, set(STATES))

    def test_exactly_the_open_findings_have_a_description(self):
        self.assertCountEqual(list_open_findings(), list_directories_with("FINDING.md"))

    def test_known_issues_name_each_open_finding_once(self):
        self.assertCountEqual(list_open_findings(), list_tests_of_known_issues())
