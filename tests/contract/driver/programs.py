"""Compiles the programs of rows against an installation."""

import os
import shlex
import subprocess
import threading

from driver.table import OPENMP_FEATURE, PROGRAMS_DIRECTORY

SOLVER_DIRECTORY = PROGRAMS_DIRECTORY / "solver"
# The paths at which a job sees the installation and libcrash_points.so.
JOB_PREFIX = "/srv/prefix"
JOB_SUPPORT_DIRECTORY = "/srv/shared/support"
COMPILERS = {".c": "{c_compiler} -D_GNU_SOURCE=", ".cpp": "c++ -std=c++20", ".f90": "gfortran"}


class ProgramBuilder:
    """Builds each program once. Several threads may use it."""

    def __init__(self, prefix, output_directory):
        self.prefix, self.output_directory = prefix, output_directory
        self.lock = threading.Lock()
        self.output_paths = {}
        self.library_path = output_directory / "libcrash_points.so"
        self.run_compiler(f"cc -D_GNU_SOURCE= -O1 -shared -fPIC -o {self.library_path} "
                          f"{shlex.quote(str(SOLVER_DIRECTORY / 'crash_points.c'))}")

    def run_compiler(self, command):
        result = subprocess.run(
            command, shell=True, cwd=self.output_directory, capture_output=True, text=True,
            env=dict(os.environ, PKG_CONFIG_PATH=f"{self.prefix}/lib/pkgconfig"))
        if result.returncode != 0:
            raise RuntimeError(f"{command} failed:\n{result.stderr}")

    def build_file(self, relative_path, flags, c_compiler="cc"):
        """Returns the path of the executable, library or Python file."""
        source_path = PROGRAMS_DIRECTORY / relative_path
        if source_path.suffix == ".py":
            return source_path
        package = "tidemark-fortran" if source_path.suffix == ".f90" else "tidemark"
        compiler = COMPILERS[source_path.suffix].format(c_compiler=c_compiler)
        key = (source_path, compiler, flags)
        with self.lock:
            if key not in self.output_paths:
                output_path = self.output_directory / f"program{len(self.output_paths)}"
                self.run_compiler(
                    f"{compiler} -O1 -g -pthread -o {output_path} "
                    f"{shlex.quote(str(source_path))} -I{shlex.quote(str(SOLVER_DIRECTORY))} "
                    f"-L. -lcrash_points -Wl,-rpath,{JOB_PREFIX}/lib:{JOB_SUPPORT_DIRECTORY} "
                    f"$(pkg-config --cflags --libs {package}) {flags} -lm")
                self.output_paths[key] = output_path
            return self.output_paths[key]

    def build_row(self, row):
        """Returns the files to copy, by their paths in the job, and CONTRACT_FEATURES."""
        default_program = "solver/solver.py" if row.uses_python() else "solver/solver.c"
        files = {
            "/srv/shared/work/solver": self.build_file(
                row.program or default_program, row.build_flags if row.program else ""),
            "/srv/shared/work/solver.py": SOLVER_DIRECTORY / "solver.py",
            f"{JOB_SUPPORT_DIRECTORY}/libcrash_points.so": self.library_path,
            f"{JOB_SUPPORT_DIRECTORY}/crash_points.py": SOLVER_DIRECTORY / "crash_points.py"}
        entries = []
        features = [(feature, row.build_flags, row.c_compiler) for feature in row.features]
        if row.uses_llvm_openmp:
            features.append((OPENMP_FEATURE, "-fopenmp", "clang"))
        for index, (feature, flags, c_compiler) in enumerate(features):
            path, _, variant = feature.partition(" ")
            suffix = "py" if row.uses_python() else "so"
            copy_path = f"{JOB_SUPPORT_DIRECTORY}/feature{index}.{suffix}"
            files[copy_path] = self.build_file(path, f"-shared -fPIC {flags}", c_compiler)
            entries.append(f"{copy_path}={variant}")
        return files, ";".join(entries)
