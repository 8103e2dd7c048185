"""Ordinary programs in each language give the results of an undisturbed run."""

import os
import unittest

from jobs import create_generator, get_program
from solver_jobs import run_with_faults


class SolverTest(unittest.TestCase):
    def test_c_survives_a_pause_and_a_kill_in_a_write(self) -> None:
        run_with_faults("c", ["pause_node", "kill_in_write"], create_generator())

    def test_cpp_with_netcdf_survives_a_node_kill(self) -> None:
        run_with_faults("cpp", ["kill_node"], create_generator())

    def test_fortran_with_openmp_survives_a_kill_in_a_checkpoint(self) -> None:
        if not os.path.exists(get_program("restart_solver_fortran")):
            self.skipTest("the build has no Fortran compiler")
        run_with_faults("fortran", ["kill_in_checkpoint"], create_generator())

    def test_python_with_numpy_survives_a_node_kill(self) -> None:
        run_with_faults("python", ["kill_node"], create_generator())

    def test_wrapped_program_survives_a_kill_in_its_replay(self) -> None:
        run_with_faults("wrapper", ["kill_in_replay"], create_generator())

    def test_old_kernel_suffices(self) -> None:
        run_with_faults("linux_4_18", ["kill_worker"], create_generator())
