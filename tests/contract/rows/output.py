"""Rule O: output is delivered when a receiver has stored it by offset."""

from driver.table import (HOST_KILL, HOST_PAUSE, NODE, REFUSED, UNVERIFIED, WORKER_KILL, Fault, Row)

NOTICE = "the result will be unverified; give all nodes the same --run-directory"
PRINTED_ELSEWHERE = r"rank 1 .* it has printed on another node"
OTHER_INPUT = r"rank 0 has restarted on a node with another standard input"
PHASES = ["--restart", "phases"]
RANK_0_FAULTS = [Fault(rank=0)]
# No event shows that the backups know of the exit. An earlier fault has the same outcome.
FAULTS_AFTER_EXIT = [Fault(point="exit", rank=0, exited_rank=1, delay_seconds=1)]
# The files differ only in their last byte, beyond the part that every node keeps in memory.
LARGE_INPUTS = "for name in a b; do { head -c 1M /dev/zero; echo $name; } >input.$name; done"
# Rank 0 reads all but the last line before its fault.
LARGE_PIPED_INPUT = bytes(2 << 20) + b"a\n"
LARGE_INPUT_FILE = "{ head -c 2M /dev/zero; echo a; } >input"


def check_one_notice(result):
    assert result.messages.count(NOTICE) == 1, result.messages


def check_stored_output(result):
    assert NOTICE not in result.messages, result.messages
    assert "`tidemark output --run-directory /srv/shared/run`" in result.messages, result.messages


def check_missing_copy(result):
    assert "rank 1 starts" not in result.messages and "copy of" not in result.messages


def create_node_row(*arguments, **fields):
    return Row(*arguments, launch_modes=[NODE], is_combinable=False, **fields)


def create_large_input_row(*arguments, **fields):
    return create_node_row(*arguments, features=["output/read_input_twice.c"], faults=RANK_0_FAULTS,
                           **{"standard_input": LARGE_PIPED_INPUT, **fields})


ROWS = [
    Row("many_lines", "A rank prints many lines on both streams, and leaves one incomplete",
        features=["output/many_lines.c"], faults=[Fault(HOST_KILL, "output2", delay_seconds=0.02)]),
    Row("many_lines_and_pause", "The old host of a rank that prints was only paused",
        features=["output/many_lines.c"], faults=[Fault(HOST_PAUSE, "output2", delay_seconds=0.02)],
        is_combinable=False),
    create_node_row(
        "shared_run_directory", "`tidemark node` has a shared `--run-directory`, from which "
        "`tidemark output` prints", faults=[Fault(point="output3")],
        check_result=check_stored_output),
    create_node_row(
        "no_output_copy", "The same with `--no-output-copy`", features=["output/many_lines.c"],
        options=["--no-output-copy"], check_result=check_missing_copy),
    create_node_row(
        "no_run_directory", "A rank has printed, and `tidemark node` has no run directory",
        UNVERIFIED, PRINTED_ELSEWHERE, has_run_directory=False, check_result=check_one_notice),
    create_node_row(
        "no_run_directory_and_first_line", "The same, directly after the rank's first line",
        UNVERIFIED, PRINTED_ELSEWHERE, has_run_directory=False, faults=[Fault(point="output1")]),
    create_node_row(
        "no_run_directory_after_exit", "The same, after the rank's exit and before the job's end",
        UNVERIFIED, PRINTED_ELSEWHERE, has_run_directory=False, faults=FAULTS_AFTER_EXIT),
    create_node_row(
        "shared_run_directory_after_exit", "A host fails at that time, and the run directory is "
        "shared", faults=FAULTS_AFTER_EXIT),
    create_node_row(
        "local_run_directory_after_exit", "The same with a run directory on each host's own disk",
        UNVERIFIED, PRINTED_ELSEWHERE, has_run_directory=False,
        options=["--run-directory", "/srv/local/run"], faults=FAULTS_AFTER_EXIT),
    create_node_row(
        "local_run_directory", "The run directory is on each host's own disk", UNVERIFIED,
        PRINTED_ELSEWHERE, has_run_directory=False, options=["--run-directory", "/srv/local/run"],
        check_result=check_one_notice),
    create_node_row(
        "no_run_directory_before_output", "There is no run directory, but the rank has not printed",
        has_run_directory=False, faults=[Fault(point="step1")]),
    create_node_row(
        "no_run_directory_and_same_node", "There is no run directory, but the rank keeps its node",
        has_run_directory=False, features=["output/incomplete_output_line.c"],
        faults=[Fault(WORKER_KILL, "output3")]),
    Row("phases_and_incomplete_line",
        "Under `--restart phases`, a commit follows an incomplete line",
        program="output/restartable_printer.c", options=PHASES,
        faults=[Fault(point="incomplete_line")], is_combinable=False),
    create_node_row(
        "phases_without_run_directory", "The same without a run directory", UNVERIFIED,
        PRINTED_ELSEWHERE, program="output/restartable_printer.c", options=PHASES,
        has_run_directory=False, faults=[Fault(point="incomplete_line")]),
    Row("piped_input", "Rank 0 reads a pipe that the launcher or every node has",
        features=["output/read_input.c"], standard_input=b"1 2 3\n", faults=RANK_0_FAULTS,
        is_combinable=False),
    Row("large_input_file", "Rank 0 reads a file of 1 MiB that the launcher or every node has",
        features=["output/read_input.c"], shared_setup=LARGE_INPUTS, standard_input="input.a",
        faults=RANK_0_FAULTS, is_combinable=False),
    create_node_row(
        "input_on_one_node", "Rank 0 reads an input that only its first node has", REFUSED,
        OTHER_INPUT, features=["output/read_input.c"], standard_input=b"1 2 3\n",
        other_standard_input="/dev/null", faults=RANK_0_FAULTS),
    create_node_row(
        "input_on_one_node_with_phases", "The same under `--restart phases`", REFUSED, OTHER_INPUT,
        program="output/restartable_printer.c", options=PHASES, standard_input=b"1 2 3\n",
        other_standard_input="/dev/null", faults=[Fault(point="step1", rank=0)]),
    create_node_row(
        "different_input", "The other nodes have other bytes", REFUSED, OTHER_INPUT,
        features=["output/read_input.c"], standard_input=b"1 2 3\n",
        other_standard_input=b"1 2 4\n", faults=RANK_0_FAULTS),
    create_node_row(
        "different_input_file", "Their input file differs only after 1 MiB", REFUSED, OTHER_INPUT,
        features=["output/read_input.c"], shared_setup=LARGE_INPUTS, standard_input="input.a",
        other_standard_input="input.b", faults=RANK_0_FAULTS),
    create_large_input_row("large_piped_input", "Rank 0 reads a pipe of 2 MiB that every node has"),
    create_large_input_row(
        "different_consumed_input", "The other nodes' pipes differ after 1 MiB, in bytes that rank "
        "0 has read", REFUSED, OTHER_INPUT,
        other_standard_input=bytes(1 << 20) + b"b" + LARGE_PIPED_INPUT[(1 << 20) + 1:]),
    create_large_input_row(
        "different_unread_input", "They differ after 2 MiB, in bytes that rank 0 has not read",
        REFUSED, OTHER_INPUT, other_standard_input=bytes(2 << 20) + b"b\n"),
    create_large_input_row(
        "shorter_piped_input", "They end after 2 MiB, before that of the first node", REFUSED,
        OTHER_INPUT, other_standard_input=bytes(2 << 20)),
    create_large_input_row(
        "pipe_and_equal_file", "The first node has a pipe, and the others a file with its bytes",
        shared_setup=LARGE_INPUT_FILE, other_standard_input="input"),
    create_large_input_row(
        "file_and_different_pipe", "The first node has a file, and the others' pipes differ after "
        "2 MiB", REFUSED, OTHER_INPUT, shared_setup=LARGE_INPUT_FILE, standard_input="input",
        other_standard_input=bytes(2 << 20) + b"b\n"),
    create_large_input_row(
        "uncompared_input", "Rank 0 reads more of a pipe than its first node had read ahead",
        UNVERIFIED, "rank 0 .* could be compared", options=["--memory-limit", "512M"],
        standard_input=bytes(9 << 20) + b"a\n", other_standard_input=bytes(9 << 20) + b"b\n"),
    create_node_row(
        "input_in_setup", "Rank 0 reads its input and fails before `tdm_init_worker`, under "
        "`--restart phases`", program="output/read_input_in_setup.c", options=PHASES,
        standard_input=b"1\n", faults=[Fault(point="setup", rank=0)]),
    create_node_row(
        "different_input_in_setup", "The same, and the other nodes have other bytes", REFUSED,
        OTHER_INPUT, program="output/read_input_in_setup.c", options=PHASES, standard_input=b"1\n",
        other_standard_input=b"2\n", faults=[Fault(point="setup", rank=0)]),
    create_node_row(
        "input_on_other_nodes", "Only the other nodes have an input, so rank 0 keeps an empty one",
        features=["output/read_input.c"], other_standard_input=b"1 2 3\n", faults=RANK_0_FAULTS),
    create_node_row(
        "unread_input_on_one_node", "The nodes' inputs differ, but rank 0 reads none",
        standard_input=b"1 2 3\n", other_standard_input="/dev/null", faults=RANK_0_FAULTS),
]
