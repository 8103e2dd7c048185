"""Rule W: no wrapper runs twice."""

from driver.table import UNVERIFIED, Row

MODULE_LOAD = 'module() { eval "$(echo export MODEL=1)"; }; module load netcdf'
HEADER = "echo header >>notes.$TIDEMARK_RANK"
UNFINISHED = "wrapper"

ROWS = [
    Row("env_python", "`env MODEL=1 python3 solver.py`",
        command=["env", "MODEL=1", "python3", "solver.py"], program="solver/solver.py"),
    Row("taskset", "`nice taskset -c LIST ./solver`",
        command=["nice", "taskset", "-c", "0-1023", "./solver"]),
    Row("timeout", "`timeout --foreground 100 ./solver`",
        command=["timeout", "--foreground", "100", "./solver"]),
    Row("module_load", "`bash -c 'module load netcdf; ./solver'`",
        command=f"{MODULE_LOAD}; ./solver"),
    Row("bash_script", "A Bash script ends with the program, without `exec`",
        script=f'#!/bin/bash\nset -e\n{MODULE_LOAD}\n{HEADER}\n./solver "$@"\n# End\n'),
    Row("dash_script", "A POSIX shell script ends with `exit $?`",
        script=f"#!/bin/sh\n{HEADER}\n./solver\nexit $?\n"),
    Row("redirection", "`./solver >output 2>&1`",
        command=["sh", "-c", "./solver >output.$TIDEMARK_RANK 2>&1"]),
    Row("python_launcher", "Python starts the program with `subprocess.run`", UNVERIFIED,
        UNFINISHED, command=["python3", "-c", "import subprocess; "
                             "subprocess.run(['./solver'], check=True, close_fds=False)"]),
    Row("epilogue_of_other_rank", "Only another rank's script has a command after the program",
        script="#!/bin/bash\n./solver\nif [ $TIDEMARK_RANK = 0 ]; then echo >done; fi\n",
        is_combinable=False),
    Row("epilogue", "A script has a command after the program", UNVERIFIED, UNFINISHED,
        script="#!/bin/bash\n./solver\necho >done.$TIDEMARK_RANK\n"),
    Row("timed_epilogue", "A script reads the clock after the program", UNVERIFIED, UNFINISHED,
        script="#!/bin/bash\n./solver\nif ((SECONDS > 1)); then echo >/dev/null; fi\n"),
    Row("exit_trap", "A script has a trap for `EXIT`", UNVERIFIED, UNFINISHED,
        script="#!/bin/bash\ntrap 'echo >done.$TIDEMARK_RANK' EXIT\n./solver\n"),
    Row("tee", "`./solver | tee FILE`", command="./solver | tee output.$TIDEMARK_RANK"),
    Row("tee_of_both_streams", "`./solver 2>&1 | tee FILE`, with `pipefail`",
        script="#!/bin/bash\nset -o pipefail\n./solver 2>&1 | tee output.$TIDEMARK_RANK\n"),
    Row("tee_append", "`./solver | tee -a FILE`", UNVERIFIED, UNFINISHED,
        command="./solver | tee -a output.$TIDEMARK_RANK"),
    Row("sed", "Another filter, such as `sed`, reads the output", UNVERIFIED, UNFINISHED,
        command="./solver | sed s/step/Step/"),
    Row("mount_namespace", "The program runs in another mount namespace", UNVERIFIED, UNFINISHED,
        command=["unshare", "--mount", "./solver"], runs_as_root=True),
]
