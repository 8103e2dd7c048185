"""Ordinary programs, which combine several rules."""

from driver.table import HOST_PAUSE, STEP_COUNT, WORKER_KILL, Fault, Row

NETCDF_FORTRAN_FLAGS = "-I/usr/include -lnetcdff"


def check_solver_lines(result):
    """Two jobs that have both lost their output would also be equal."""
    for rank in range(3):
        lines = result.files[f"log.{rank}"][1].splitlines()
        assert len(lines) == STEP_COUNT, lines
        assert all(result.output.count(b"rank %d %s\n" % (rank, line)) == 1 for line in lines), rank


ROWS = [
    Row("c_program", "A program in C appends to a log and prints", check_result=check_solver_lines),
    Row("killed_worker", "Only the worker process is killed", faults=[Fault(WORKER_KILL)]),
    Row("paused_host", "A host pauses past the timeout, and continues", faults=[Fault(HOST_PAUSE)]),
    Row("two_host_failures", "The host of the restarted rank fails too",
        faults=[Fault(point="step2"), Fault(point="output5")]),
    Row("shared_counter_file", "Each step reads and rewrites a file on a shared file system",
        features=["ordinary/counter_file.c ."]),
    Row("llvm_openmp", "Clang has built a program with OpenMP regions",
        features=["ordinary/openmp_sum.c"], c_compiler="clang", build_flags="-fopenmp",
        environment={"OMP_WAIT_POLICY": "passive"}, is_combinable=False),
    Row("python_netcdf", "Python writes NetCDF-4 files, and imports a module after the restart",
        features=["ordinary/netcdf_output.py"]),
    Row("python_hdf5", "Python extends an HDF5 file that stays open",
        features=["ordinary/libraries.py hdf5"]),
    Row("python_sqlite", "Python commits to an SQLite database in each step",
        features=["ordinary/libraries.py sqlite"]),
    Row("python_open_tempfiles", "Python keeps a named and a nameless file of `tempfile` open",
        features=["ordinary/libraries.py tempfile"]),
    Row("fortran_netcdf", "Fortran runs `mkdir -p`, and writes scratch files and NetCDF-4 files",
        program="ordinary/netcdf_solver.f90", build_flags=NETCDF_FORTRAN_FLAGS),
]
