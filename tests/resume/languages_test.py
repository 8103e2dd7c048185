"""Fortran with OpenMP, and Python with random changes of files, continue like a C program."""

import os

from sandbox import PYTHON_EXECUTABLE, ResumeTestCase, run_in_sandbox

# Other seeds give a longer campaign.
SEED = os.environ.get("TIDEMARK_FAULT_SEED", "1")
PYTHON_COMMAND = [PYTHON_EXECUTABLE, "../solver.py", SEED]


class LanguagesTest(ResumeTestCase):
    @run_in_sandbox
    def test_fortran_crash(self):
        self.command = ["resume_fortran_solver"]
        self.check_crash()

    @run_in_sandbox
    def test_python_stops(self):
        self.command = PYTHON_COMMAND
        self.check_stops()

    @run_in_sandbox
    def test_python_crash(self):
        self.command = PYTHON_COMMAND
        self.check_crash()
