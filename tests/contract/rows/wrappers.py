"""Rule W: no wrapper runs twice."""

from driver.table import (EXACT, HOST_KILL, HOST_PAUSE, REFUSED, UNVERIFIED, WORKER_KILL, Fault,
                          Row)

MODULE_LOAD = 'module() { eval "$(echo export MODEL=1)"; }; module load netcdf'
HEADER = "echo header >>notes.$TIDEMARK_RANK"
PYTHON_HEADER = "import os; open('notes.' + os.environ['TIDEMARK_RANK'], 'a').write('header')"
TEE = "./solver | tee output.$TIDEMARK_RANK"
WARNING = "would end the job with status 1"
BOTH_FAULTS = [Fault(WORKER_KILL, "step2"), Fault(HOST_KILL, "output4")]
FREQUENT_CHECKPOINTS = ["--max-replay-time", "0.001"]
# It stands for a container: only its namespace has the directory `data` at /mnt.
ENTER_CONTAINER = 'exec unshare --mount sh -c \'mount --bind data /mnt && exec "$@"\' sh "$@"'
DESTRUCTIVE_PROLOGUE = """if [ $TIDEMARK_RANK = 1 ]; then
  for rank in 0 1 2; do mv log.$rank old.$rank; echo header >log.$rank; done
  exec 3>>notes; echo opened >&3; rm -r results; mkdir results; : >ready
fi
until [ -e ready ]; do sleep 0.01; done"""

# Each filter prints only after the end of its input, which the background command delays.
UNAWAITED_FILTERS = r"""#!/bin/bash
case $TIDEMARK_RANK in
  0) exec > >(sort | timeout 100 sh -c 'lines=$(cat); exec <&-; sleep 1; echo "$lines"') ;;
  2) exec > >(tac | setsid -w bash -c 'while read -r line; do
       [[ $line == *step* ]] && line=$(sleep 0.1; echo "$line"); echo "$line"; done') ;;
esac
[ $TIDEMARK_RANK = 1 ] || { timeout 3600 sleep 3600 & }
./solver
"""


def use_streams(variant="print"):
    return [f"wrappers/streams.c {variant}"]


def count_warnings(expected_count):
    def check_result(result):
        assert result.messages.count(WARNING) == expected_count, result.messages
    return check_result


def create_exact_row(name, description, **fields):
    """The job does not warn of its command."""
    return Row(name, description, EXACT, check_result=count_warnings(0), **fields)


def create_announced_row(name, description, cause, **fields):
    """The job warns once at its start, although each rank has the cause."""
    return Row(name, description, UNVERIFIED, cause, check_result=count_warnings(1), **fields)


def check_filtered_lines(result):
    for rank in range(3):
        assert result.output.count(f"rank {rank} line".encode()) == 6000, rank
        assert result.output.count(f"rank {rank} step".encode()) == 6, rank


def check_tee_files(result):
    for rank in range(3):
        for text in (result.output, result.files[f"output.{rank}"][1]):
            assert text.count(f"rank {rank} step".encode()) == 6, rank


COMMAND_ROWS = [
    create_exact_row("env_python", "`env MODEL=1 python3 solver.py`",
                     command=["env", "MODEL=1", "python3", "solver.py"],
                     program="solver/solver.py"),
    create_exact_row("python_prologue", "Python writes and calls `chdir` before the import",
                     script="#!/usr/bin/python3\nimport os, runpy\nos.dup2(1, 2)\n"
                            "open('notes.' + os.environ['TIDEMARK_RANK'], 'a').write('header')\n"
                            "path = os.path.abspath('solver.py')\n"
                            "os.makedirs('case', exist_ok=True)\n"
                            "os.chdir('case')\nrunpy.run_path(path)\n",
                     program="solver/solver.py", is_combinable=False),
    create_exact_row("python_in_path", "The command is a Python script that `PATH` finds",
                     command=["env", "PATH=.:/usr/bin:/bin", "wrapper"], is_combinable=False,
                     script=f"#!/usr/bin/env python3\n{PYTHON_HEADER}\n"
                            "import runpy\nrunpy.run_path('solver.py')\n",
                     program="solver/solver.py"),
    create_exact_row("taskset", "`nice taskset -c LIST ./solver`",
                     command=["nice", "taskset", "-c", "0-1023", "./solver"]),
    create_exact_row("numactl", "`numactl --localalloc ./solver`",
                     command=["numactl", "--localalloc", "./solver"]),
    create_exact_row("timeout", "`timeout 100 ./solver`", command=["timeout", "100", "./solver"],
                     faults=BOTH_FAULTS),
    create_exact_row("foreground_timeout", "`timeout --foreground -k 5 100 ./solver`",
                     command=["timeout", "--foreground", "-k", "5", "100", "./solver"]),
    create_exact_row("nested_wrappers", "`timeout` runs a script, which runs `flock FILE ./solver`",
                     command=["timeout", "100", "bash", "wrapper"], faults=BOTH_FAULTS,
                     script="flock lock.$TIDEMARK_RANK ./solver\nexit\n",
                     waits_for_paused_host=True),
    create_exact_row("paused_host_with_flock", "A host pauses past the timeout under "
                     "`flock`, and continues", command=["timeout", "100", "bash", "wrapper"],
                     script="flock lock.$TIDEMARK_RANK ./solver\nexit\n", is_combinable=False,
                     faults=[Fault(HOST_PAUSE)], waits_for_paused_host=True),
    create_exact_row("module_load", "`bash -c 'module load netcdf; ./solver'`",
                     command=f"{MODULE_LOAD}; ./solver"),
    create_exact_row("bash_script", "A Bash script ends with the program, without `exec`",
                     script=f'#!/bin/bash\nset -e\n{MODULE_LOAD}\n{HEADER}\n./solver "$@"\n# End\n',
                     faults=BOTH_FAULTS, environment={"LANG": "C.UTF-8"}),
    create_exact_row("dash_script", "A POSIX shell script ends with `exit $?`",
                     script=f"#!/bin/sh\n{HEADER}\n./solver\nexit $?\n", faults=BOTH_FAULTS),
    create_exact_row("script_with_own_name", "A script starts the program with `exec -a \"$0\"`",
                     script=f'#!/bin/bash\n{HEADER}\nexec -a "$0" ./solver\n'),
    create_exact_row("awaited_program", "A script passes `SIGTERM` on to `./solver &`, and waits",
                     script="#!/bin/bash\ntrap 'kill $!' TERM\n./solver &\nwait $!\n"),
    create_exact_row("failure_message", "A script prints an error message if the program fails; "
                     "that message remains",
                     script='#!/bin/bash\n./solver || { echo "solver failed" >&2; exit 1; }\n',
                     faults=BOTH_FAULTS, failure_message=b"solver failed\n"),
    create_exact_row("destructive_prologue",
                     "A script renames, truncates and removes the outputs of all ranks first",
                     shared_setup="mkdir results; for rank in 0 1 2; do echo old >log.$rank; done",
                     script=f"#!/bin/sh\n{DESTRUCTIVE_PROLOGUE}\n./solver\n",
                     features=["ordinary/counter_file.c results"], is_combinable=False,
                     faults=[Fault(point="step2"), Fault(point="output5")]),
    create_exact_row("executable_link", "A program under a script reads `/proc/self/exe`",
                     script="#!/bin/sh\n./solver\n", features=["wrappers/executable_link.c"]),
    Row("epilogue_of_other_rank", "Only another rank's script has a command after the program",
        script="#!/bin/bash\n./solver\nif [ $TIDEMARK_RANK = 0 ]; then echo >done; fi\n",
        check_result=count_warnings(1), is_combinable=False),
    create_announced_row("epilogue", "A script has a command after the program",
                         "after the program",
                         script="#!/bin/bash\n./solver\necho >done.$TIDEMARK_RANK\n"),
    create_announced_row("epilogue_after_worker_kill",
                         "A script appends the status of a program that was killed alone",
                         "after the program", faults=[Fault(WORKER_KILL)],
                         script="#!/bin/sh\n: >status.$TIDEMARK_RANK\n./solver\n"
                                "echo $? >>status.$TIDEMARK_RANK\n"),
    create_announced_row("timed_epilogue", "A script reads the clock after the program",
                         "reads a clock",
                         script="#!/bin/bash\n./solver\nif ((SECONDS > 900)); then exit 1; fi\n"),
    create_announced_row("reading_epilogue", "A script reads a file after the program",
                         "after the program", shared_setup="printf 'title\\n0\\n' >status",
                         script="#!/bin/bash\nexec 3<status\nread -r title <&3\n./solver\n"
                                "read -r -u 3 status\nexit $status\n"),
    create_announced_row("exit_trap", "A script has a trap for `EXIT`", "after the program",
                         script="#!/bin/bash\ntrap 'echo >done.$TIDEMARK_RANK' EXIT\n./solver\n"),
    create_announced_row("termination_trap", "A script's trap for `SIGTERM` removes a file",
                         "after SIGTERM",
                         script="#!/bin/bash\ntrap 'rm log.$TIDEMARK_RANK' TERM\n./solver\n"),
    create_announced_row("failure_branch", "A script runs a command if the program fails",
                         "after a failure", faults=[Fault(WORKER_KILL)],
                         script="#!/bin/bash\n./solver || { touch failed; exit 1; }\n"),
    Row("reported_kill", "The program alone is killed, and its shell writes `Killed` to a log",
        UNVERIFIED, "has reported the kill", faults=[Fault(WORKER_KILL)], is_combinable=False,
        script="#!/bin/bash\nexec >>output.$TIDEMARK_RANK 2>&1\n./solver\n"),
    create_announced_row("python_launcher", "Python starts the program with `subprocess.run`",
                         "python3",
                         command=["python3", "-c", "import subprocess; "
                                  "subprocess.run(['./solver'], check=True, close_fds=False)"]),
    create_announced_row("untraceable_wrapper", "The node may not trace a wrapper",
                         "cannot be examined", host_setup="install -m 111 /bin/dash sh",
                         command=["/srv/local/sh", "-c", "./solver; exit"]),
    create_announced_row("python_under_untraceable_wrapper", "That wrapper starts Python",
                         "cannot be examined", host_setup="install -m 111 /bin/dash sh",
                         command=["/srv/local/sh", "-c", "./solver; exit"],
                         program="solver/solver.py", is_combinable=False),
    create_announced_row("background_command", "A script's background command is still running",
                         "runs beside the program",
                         script="#!/bin/sh\ntail -f /dev/null --pid $$ &\n./solver\n"),
    create_announced_row("background_child", "That script starts the program with `exec`",
                         "runs beside the program",
                         script="#!/bin/sh\ntail -f /dev/null --pid $$ &\nexec ./solver\n"),
    create_announced_row("orphaned_command",
                         "That command has its own session and environment, and no parent",
                         "runs beside the program",
                         script="#!/bin/sh\n(setsid env -i tail -f /dev/null --pid $$ &)\n"
                                "exec ./solver\n"),
    create_announced_row("orphaned_command_with_limit", "An orphaned command has set `ulimit -x`",
                         "runs beside the program",
                         script="#!/bin/bash\n(ulimit -x 100; tail -f /dev/null --pid $$ &)\n"
                                "exec ./solver\n"),
    create_exact_row("finished_background_command", "A script has awaited its background command",
                     script=f"#!/bin/bash\n{HEADER} &\nwait\n./solver\n"),
    create_announced_row("changed_lock_limit", "A script sets `ulimit -x`", "ulimit -x",
                         script="#!/bin/bash\nulimit -x 100\n./solver\n"),
]

CONTAINER_ROWS = [
    create_announced_row("mount_namespace", "The program runs in another mount namespace",
                         "--restore-prefix", command=["unshare", "--mount", "./solver"],
                         runs_as_root=True),
    create_exact_row("restore_prefix", "`--restore-prefix` enters that namespace",
                     script=f"#!/bin/sh\n[ \"$1\" = '$a; b' ] && shift && {ENTER_CONTAINER}\n",
                     command=["./wrapper", "$a; b", "./solver"], shared_setup="mkdir data",
                     options=["--restore-prefix", './wrapper "$a; b"'], runs_as_root=True,
                     features=["ordinary/counter_file.c /mnt"], is_combinable=False),
    create_exact_row("derived_restore_prefix", "`apptainer exec --bind PATHS IMAGE ./solver`",
                     script=f'#!/bin/sh\n[ "$4" = image.sif ] && shift 4 && {ENTER_CONTAINER}\n',
                     shared_setup="mkdir data; mv wrapper apptainer", runs_as_root=True,
                     command="./apptainer exec --bind data:/mnt image.sif ./solver".split(),
                     features=["ordinary/counter_file.c /mnt"], is_combinable=False),
]

OUTPUT_ROWS = [
    create_exact_row("redirection", "`./solver >output 2>&1`",
                     command=["sh", "-c", "./solver >output.$TIDEMARK_RANK 2>&1"],
                     features=use_streams("both_streams")),
    create_exact_row("appending_redirection", "`rm -f output; ./solver >>output`",
                     script="#!/bin/bash\nrm -f output.$TIDEMARK_RANK\n"
                            "./solver >>output.$TIDEMARK_RANK 2>/dev/null\n",
                     features=use_streams("both_streams"), faults=BOTH_FAULTS),
    create_exact_row("saved_output_descriptor", "`exec 3>&1 >output; echo header; ./solver`",
                     script="#!/bin/sh\nexec 3>&1 >output.$TIDEMARK_RANK\necho header\n./solver\n",
                     faults=BOTH_FAULTS),
    create_exact_row("tee", "`./solver | tee FILE`, with output before `tdm_init_worker`",
                     command=TEE, features=use_streams(), faults=BOTH_FAULTS),
    create_exact_row("tee_with_silent_command", "The rank fails there after a silent command of "
                     "`system`", command=TEE, features=["paths/commands.c"], is_combinable=False,
                     # At `step5`, the host's other rank could be inside its own command.
                     faults=[Fault(point="step2"), Fault(WORKER_KILL, "step4"),
                             Fault(point="output5")]),
    create_exact_row("tee_with_printing_command",
                     "That command prints, and `tee` has no standard output",
                     command=f"{TEE} >/dev/null", features=["paths/commands.c printing"],
                     is_combinable=False),
    create_exact_row("tee_with_checkpoints", "The same with much output between checkpoints",
                     command=["sh", "-c", TEE], features=use_streams("long_output"),
                     options=FREQUENT_CHECKPOINTS, is_combinable=False,
                     faults=[Fault(point="step2"), Fault(point="output5")]),
    create_exact_row("tee_on_paused_host", "The host of `tee` pauses past the timeout",
                     command=TEE, faults=[Fault(HOST_PAUSE)]),
    create_exact_row("tee_of_both_streams", "`./solver 2>&1 | tee FILE`, with `set -x -o pipefail`",
                     script="#!/bin/bash\necho header\nset -x -o pipefail\n"
                            "./solver 2>&1 | tee output.$TIDEMARK_RANK\n",
                     features=use_streams("both_streams")),
    create_exact_row("tee_of_both_streams_after_worker_kill", "The program alone is killed there",
                     script="#!/bin/bash\n./solver 2>&1 | tee output.$TIDEMARK_RANK\n",
                     features=use_streams("both_streams"), faults=[Fault(WORKER_KILL)],
                     is_combinable=False),
    create_exact_row("tee_without_output", "`./solver | tee FILE >/dev/null`",
                     command=f"{TEE} >/dev/null"),
    create_exact_row("tee_by_substitution", "`exec > >(tee FILE) 2>&1; ./solver`",
                     script="#!/bin/bash\nexec > >(tee output.$TIDEMARK_RANK) 2>&1\n"
                            "echo header\n./solver\n"),
    create_exact_row("tee_as_child", "`exec > >(tee FILE); exec ./solver`",
                     command="exec > >(tee output.$TIDEMARK_RANK); exec ./solver",
                     faults=BOTH_FAULTS),
    create_exact_row("tee_after_finalization", "The program of `tee` is killed after it finalizes",
                     command=TEE, faults=[Fault(WORKER_KILL, "exit")], is_combinable=False),
    Row("tee_with_background_command", "A background command keeps the pipe of `tee` open, and "
        "nothing fails", faults=[], check_result=check_tee_files, is_combinable=False,
        script="#!/bin/bash\nexec > >(tee output.$TIDEMARK_RANK) 2>&1\n"
               "timeout 3600 sleep 3600 >/dev/null &\n./solver\nexit $?\n"),
    Row("tee_file_replaced", "Another process has replaced the file of `tee`", UNVERIFIED,
        "of tee was replaced", command=TEE, features=use_streams("replace_file"),
        is_combinable=False),
    Row("tee_file_truncated", "Another process has truncated it", UNVERIFIED,
        "of tee was truncated", command=TEE, features=use_streams("truncate_file"),
        faults=[Fault(point="barrier1")], is_combinable=False),
    Row("tee_file_unwritable", "The successor cannot write it", UNVERIFIED,
        "of tee cannot be written", command=TEE, features=use_streams("protect_file"),
        is_combinable=False),
    Row("tee_file_on_local_disk", "It is on the failed host's disk", UNVERIFIED,
        "another host's|output /srv/local/output is only on the earlier host's disk",
        command="./solver | tee /srv/local/output", is_combinable=False),
    Row("tee_write_error", "`tee` has had a write error", UNVERIFIED, "tee may have failed",
        command="./solver | (ulimit -f 0; trap '' XFSZ; exec tee output.$TIDEMARK_RANK); true",
        features=use_streams(), is_combinable=False),
    create_announced_row("tee_beside_merged_streams", "`exec 2>&1; ./solver | tee FILE`",
                         "tee reads", command=f"exec 2>&1; {TEE}",
                         features=use_streams("both_streams")),
    create_announced_row("tee_append", "`./solver | tee -a FILE`", "tee reads",
                         command="./solver | tee -a output.$TIDEMARK_RANK"),
    create_announced_row("sed", "Another filter, such as `sed`, reads the output", "sed reads",
                         command="./solver | sed s/step/Step/"),
    create_announced_row("error_filter", "A filter reads the standard error", "sed reads",
                         command="./solver 2> >(sed s/a/b/ >errors.$TIDEMARK_RANK); exit"),
    Row("unawaited_filters", "Other ranks' filters outlast their script and its background command",
        script=UNAWAITED_FILTERS, features=use_streams("long_output"),
        check_result=check_filtered_lines, is_combinable=False),
    Row("high_descriptor", "A script passes a descriptor from 900", REFUSED,
        "descriptor above 899", script="#!/bin/bash\nexec 950>/dev/null\n./solver\n"),
]

INPUT_ROWS = [
    create_exact_row("input_file", "`read title` precedes the program, whose input is a file",
                     shared_setup="seq 100 >input", features=use_streams("read_in_steps"),
                     script="#!/bin/sh\nexec <input\nread title\n./solver\n"),
    create_exact_row("input_after_title", "`read title` precedes it, and the input is the job's",
                     standard_input=b"title\nabcdefgh\n", features=use_streams("read_in_steps"),
                     script="#!/bin/sh\nread title\n./solver\n", faults=[Fault(rank=0)],
                     is_combinable=False),
    create_exact_row("consumed_input_pipe", "The program has read all of a here-document",
                     script="#!/bin/bash\n./solver <<END\nabcdefgh\nEND\n", is_combinable=False,
                     features=use_streams("read_before_init")),
    Row("input_pipe", "The program reads a wrapper's pipe after its restart", REFUSED,
        "(?s)would be lost if it read.*pipe from its wrapper", command="seq 100 | ./solver",
        features=use_streams("read_in_steps"), is_combinable=False),
    Row("input_pipe_in_subprocess", "A subprocess reads that pipe", UNVERIFIED, "input pipe",
        command="seq 100 | ./solver", features=use_streams("read_in_subprocess"),
        faults=[Fault(WORKER_KILL)], is_combinable=False),
]

ROWS = [*COMMAND_ROWS, *CONTAINER_ROWS, *OUTPUT_ROWS, *INPUT_ROWS]
