"""All hosts are killed after a snapshot, and the job resumes on other hosts."""

from driver.table import JOB_KILL, LAUNCHER, NODE, UNVERIFIED, Fault, Row
from rows.ordinary import check_solver_lines


def define_resume_row(name, description, *expectation, **fields):
    return Row(name, description, *expectation,
               **{"faults": [Fault(JOB_KILL, "output4")], "is_combinable": False, **fields})


ROWS = [
    define_resume_row("resumed_c_program", "A program in C appends to a log and prints",
                      check_result=check_solver_lines),
    define_resume_row(
        "resumed_after_host_failure", "A host fails before the snapshot, and the job runs etcd",
        faults=[Fault(point="step2"), Fault(JOB_KILL, "barrier6", snapshot_point="step4")],
        uses_own_etcd=True),
    define_resume_row("resumed_tee", "`tee` copies the output to a file", launch_modes=[NODE],
                      command="./solver | tee output.$TIDEMARK_RANK"),
    define_resume_row("resumed_tmpdir", "Each step reads and rewrites a file in `TMPDIR`",
                      features=["ordinary/counter_file.c"], launch_modes=[LAUNCHER]),
    define_resume_row("resumed_llvm_openmp", "Clang has built a program with OpenMP regions",
                      uses_llvm_openmp=True, environment={"OMP_WAIT_POLICY": "passive"},
                      launch_modes=[NODE]),
    define_resume_row("resumed_python_netcdf", "Python writes NetCDF-4 files",
                      features=["ordinary/netcdf_output.py"], launch_modes=[LAUNCHER]),
    define_resume_row("resumed_subprocess", "`system` is called after the snapshot", UNVERIFIED,
                      "the program started a subprocess", launch_modes=[NODE],
                      features=["paths/scratch_files.c command"]),
]
