"""Rule L: on another host than its first, a rank may use four classes of paths."""

import re
import shlex

from driver.table import (EXACT, LAUNCHER, NODE, PROGRAMS_DIRECTORY, REFUSED, UNVERIFIED,
                          WORKER_KILL, Fault, Row)

LOCAL_FILES = """mkdir -p files && cd files && seq 9 >input && echo true >script && chmod +x script
ln -sfn /srv/shared/work ../link_to_shared"""
# The order of the entries differs between the hosts.
LARGE_DIRECTORY = f"{LOCAL_FILES}\nseq 3000 | sort -R | xargs touch"
FUSE_VIEW = dict(
    runs_as_root=True, shared_setup="seq 9 >input",
    host_setup=f"mkdir files; /usr/bin/python3 {shlex.quote(str(PROGRAMS_DIRECTORY))}"
    "/paths/fuse_view.py /srv/server/work files")
COMMON_DIRECTORY = ["--common-directory", "/srv/local/files"]
# The second fault restores the state that the first restart has left.
TWO_FAULTS = [Fault(point="output2"), Fault(point="output4")]


def define_local_row(name, description, use, outcome=UNVERIFIED, cause="", **fields):
    """Returns a row for the feature local_use.c, in a directory on each host's own disk."""
    if outcome == UNVERIFIED and not cause:
        cause = "it uses /srv/local/files.*may differ between hosts"
    return Row(name, description, outcome, cause, features=[f"paths/local_use.c {use}:/srv/local"],
               **{"host_setup": LOCAL_FILES, "launch_modes": [LAUNCHER], "is_combinable": False,
                  **fields})


def define_common_row(name, description, use, outcome=EXACT, cause="", **fields):
    return define_local_row(name, description, use, outcome, cause,
                            **{"options": COMMON_DIRECTORY, "launch_modes": [NODE], **fields})


def define_scratch_row(name, description, feature, outcome=EXACT, cause="", **fields):
    return Row(name, description, outcome, cause, features=[f"paths/{feature}"],
               **{"launch_modes": [LAUNCHER], **fields})


def check_cleanup(result):
    for paths in result.local_paths.values():
        remaining_paths = [path for path in paths if path.startswith("/tmp/")]
        assert remaining_paths == ["/tmp/kept", "/tmp/kept/file"], remaining_paths


def check_directory_warning(result):
    warnings = re.findall("working directory.*/srv/local.*--common-directory", result.messages)
    assert len(warnings) == 1, warnings


SCRATCH_ROWS = [
    Row("file_in_tmpdir", "Each step reads and rewrites a file in `TMPDIR`",
        features=["ordinary/counter_file.c"], faults=TWO_FAULTS),
    define_scratch_row("calls_in_tmpdir", "Files, links and directories in `TMPDIR` are tested, "
                       "listed, renamed and removed", "file_scenarios.py calls",
                       faults=[Fault(point="step3"), Fault(point="output4")]),
    define_scratch_row(
        "calls_in_tmpdir_on_same_host", "Such calls change `TMPDIR`, and only the worker is killed",
        "file_scenarios.py calls", faults=[Fault(WORKER_KILL, "output4")]),
    define_scratch_row("commands_in_tmpdir", "Subprocesses, threads and mappings change `TMPDIR`",
                       "file_scenarios.py commands", is_combinable=False),
    define_scratch_row("python_tempfile", "Python uses `tempfile`, NetCDF-4 and SQLite in `TMPDIR`",
                       "temporary_files.py", faults=TWO_FAULTS),
    define_scratch_row("fortran_scratch", "Fortran uses `status='scratch'`, and deletes a file in "
                       "`TMPDIR`", "scratch_files.f90", faults=TWO_FAULTS),
    define_scratch_row("tmpfile", "`tmpfile` creates files without a name in `/tmp`",
                       "scratch_files.c tmpfile", faults=TWO_FAULTS),
    define_scratch_row("open_file_in_tmpdir", "A file in `TMPDIR` stays open, and keeps its inode "
                       "number", "local_use.c update_descriptor", faults=TWO_FAULTS),
    define_scratch_row("mapping_in_tmpdir", "A mapping of a file in `TMPDIR` shows later writes",
                       "local_use.c written_mapping", is_combinable=False),
    define_scratch_row(
        "unlinked_mapping_in_tmpdir", "A file in `TMPDIR` is mapped, removed and written",
        "local_use.c unlinked_mapping"),
    define_scratch_row("thread_in_tmpdir", "The rank prints what a thread has read in `TMPDIR`",
                       "local_use.c printing_thread", is_combinable=False),
    define_scratch_row("times_in_tmpdir", "The rank compares modification times in `TMPDIR`",
                       "scratch_files.c times"),
    define_scratch_row("command_in_tmpdir", "The rank fails after `system` has changed `TMPDIR`",
                       "scratch_files.c command", starts_subprocess=True),
    define_scratch_row("listing_in_tmpdir", "The rank fails while it lists `TMPDIR`",
                       "local_use.c listing", is_combinable=False),
    define_scratch_row("lock_in_tmpdir", "A file in `TMPDIR` has a record lock",
                       "scratch_files.c record_lock", faults=[Fault(point="output3")],
                       is_combinable=False),
    define_scratch_row(
        "directory_in_tmpdir", "The working directory is in `TMPDIR`, and is renamed",
        "scratch_files.c working_directory", is_combinable=False),
    define_scratch_row("rename_out_of_tmpdir", "Files are renamed from `TMPDIR` to the same disk, "
                       "and only the worker is killed", "scratch_files.c publication",
                       faults=[Fault(WORKER_KILL)], is_combinable=False),
    define_scratch_row(
        "tmpdir_is_removed", "The job removes `TMPDIR`, but no target of its links",
        "scratch_files.c cleanup", host_setup="mkdir /tmp/kept; touch /tmp/kept/file",
        faults=[Fault(WORKER_KILL)], launch_modes=[NODE, LAUNCHER], check_result=check_cleanup,
        is_combinable=False),
    define_scratch_row("large_tmpdir", "`TMPDIR` has more than 1 GiB", "scratch_files.c too_large",
                       REFUSED, "its TMPDIR cannot be saved: its files have 1073741825 bytes",
                       is_combinable=False),
]

LOCAL_ROWS = [
    Row("file_on_local_disk", "Each step reads and rewrites a file on the host's own disk",
        UNVERIFIED, "/srv/local/counter", features=["ordinary/counter_file.c /srv/local"]),
    define_local_row(
        "local_file_on_same_host", "A local file is used, and only the worker is killed", "append",
        EXACT, faults=[Fault(WORKER_KILL)]),
    define_local_row("local_status", "The rank tests whether a local file exists", "status"),
    define_local_row("local_relative_path", "The rank enters a local directory", "relative"),
    define_local_row("link_to_local_file", "A shared symbolic link leads to a local file",
                     "shared_link", shared_setup="ln -s ../../local/files/input link_to_input"),
    define_local_row("local_link", "A local symbolic link leads to a shared file", "local_link",
                     cause="uses /srv/local/link_to_shared"),
    define_local_row("open_local_input", "A local input stays open", "descriptor"),
    define_local_row(
        "late_read_of_local_input", "An open local input is first read after further checkpoints",
        "late_descriptor", faults=[Fault(point="output2")]),
    define_local_row(
        "unused_local_input", "An open local input is never read", "unused_descriptor", EXACT),
    define_local_row("open_local_output", "A local output stays open", "output_descriptor", REFUSED,
                     "/srv/local/files/input is on a local file system of the failed host"),
    define_local_row("local_mapping", "A local file stays mapped", "mapping"),
    define_local_row("local_listing", "The rank fails while it lists a local directory", "listing",
                     host_setup=LARGE_DIRECTORY),
    define_local_row("local_file_in_thread", "A second thread reads a local file", "thread"),
    define_local_row("local_file_in_handler", "A signal handler reads a local file", "handler"),
    define_local_row(
        "local_working_directory",
        "The working directory is local, of which the job warns at its start", "status",
        command="cd /srv/local/files && exec /srv/shared/work/solver", outcome=REFUSED,
        cause="log.1 is on a local file system",
        check_result=check_directory_warning),
    define_local_row("execution_after_restart", "The rank executes another program after "
                     "`tdm_finalize_worker`", "execution", cause="executes another program"),
    define_local_row(
        "path_on_fuse", "The rank reads a file on FUSE without stable inode numbers", "read",
        cause="no shared file system with stable inode numbers", **FUSE_VIEW),
    define_local_row(
        "open_file_on_fuse", "A file stays open on such a mount, with `--common-directory`",
        "descriptor", cause="may have been replaced", options=COMMON_DIRECTORY, **FUSE_VIEW),
    define_local_row(
        "open_output_on_fuse", "An output stays open on such a mount", "output_descriptor",
        cause="/srv/local/files/input", **FUSE_VIEW),
    Row("system_files_as_root", "Root reads a file in `/usr`", runs_as_root=True,
        features=["paths/local_use.c system_file:"], launch_modes=[LAUNCHER],
        is_combinable=False),
    define_local_row("local_file_as_root", "Root reads a local file", "read", runs_as_root=True),
]

CHANGE_CAUSE = "input, which the rank has changed on another host's disk"

COMMON_ROWS = [
    define_common_row("common_file_opened_in_setup", "The setup opens a common file with `O_RDWR`",
                      "setup_update"),
    define_common_row("common_file_changed_in_setup", "The setup appends to a common file",
                      "setup_append", UNVERIFIED, CHANGE_CAUSE),
    define_common_row("common_file_changed_by_mapping", "The rank stores into a mapped common file",
                      "mapped_store", UNVERIFIED, CHANGE_CAUSE),
    define_common_row("common_file_changed_by_link", "The rank changes a common file through a "
                      "hard link", "hard_link", UNVERIFIED, CHANGE_CAUSE),
    define_common_row("common_input", "Each step reads a file of `--common-directory`", "read",
                      launch_modes=[NODE, LAUNCHER]),
    define_common_row(
        "open_common_input", "A common file stays open, with `O_RDWR`", "update_descriptor",
        faults=TWO_FAULTS),
    define_common_row(
        "reopened_common_input", "A file of `--common-directory` is opened twice, and mapped",
        "reopening"),
    define_common_row(
        "copied_common_input", "Each rank copies an input to a common directory", "new_copy",
        UNVERIFIED, "input, which .*changed on .* host's disk during the job"),
    define_common_row("common_mapping", "A common file stays mapped", "mapping"),
    define_common_row(
        "common_listing", "The rank fails while it lists a common directory", "listing",
        host_setup=LARGE_DIRECTORY),
    define_common_row("common_input_of_command", "A subprocess reads a common file", "command"),
    define_common_row("common_output", "Each step replaces a common file", "replace"),
    define_common_row("common_append", "Each step appends to a common file", "append", UNVERIFIED,
                      "log.1, which the rank has changed on another host's disk"),
    define_common_row("absent_common_directory", "A host lacks a common directory", "read", REFUSED,
                      "--common-directory '/srv/local/files' is not a directory on host",
                      host_setup="", fails_without_fault=True, launch_modes=[NODE, LAUNCHER]),
]


def define_difference_row(name, description, command, use="read", outcome=UNVERIFIED):
    """Returns a row in which `command` changes the first host's common directory before the job."""
    cause = "" if outcome == EXACT else "/srv/local/files.*differs from that of its first host"
    return define_common_row(name, description, use, outcome, cause,
                             host_setup=f'{LOCAL_FILES}\n[ "$HOST_INDEX" != 1 ] || {command}')


DIFFERENCE_ROWS = [
    define_difference_row("differing_common_input", "The copies of a common input have differed "
                          "from the start", "seq 9 | tac >input"),
    define_difference_row("differing_open_common_input", "Such a file stays open",
                          "seq 9 | tac >input", "descriptor"),
    define_difference_row("differing_input_of_command", "A subprocess reads it",
                          "seq 9 | tac >input", "command"),
    define_difference_row("differing_common_listing", "The rank lists a common directory that has "
                          "another name on its first host", "touch other", "listing"),
    define_difference_row("unused_common_difference", "The copies differ only in files that the "
                          "rank does not use", "seq 3 | tee other >script", outcome=EXACT),
]


def define_change_row(name, description, variant, outcome=UNVERIFIED):
    """Returns a row for the feature common_changes.c."""
    return Row(name, description, outcome,
               "" if outcome == EXACT else "/srv/local/files.*has changed",
               features=[f"paths/common_changes.c {variant}"], options=COMMON_DIRECTORY,
               host_setup=f"{LOCAL_FILES}\nmkdir inner empty; cp input inner", launch_modes=[NODE],
               is_combinable=False)


CHANGE_ROWS = [
    define_change_row("truncated_common_file", "The rank reads a common file that it has truncated",
                      "truncation"),
    define_change_row("removed_common_file", "It tests a common file that it has removed",
                      "removal"),
    define_change_row("common_listing_after_removal", "It lists the directory of that file",
                      "listed_removal"),
    define_change_row("common_link", "It reads through its symbolic link in a common directory",
                      "link"),
    define_change_row("unchanged_common_mapping", "It maps a common file as `numpy.memmap` does, "
                      "writable, and only reads", "unchanged_mapping"),
    define_change_row("updated_common_file", "It reads a common file that it has opened with "
                      "`O_RDWR`, written and closed", "update"),
    define_change_row("common_output_link", "It replaces a file through its symbolic link",
                      "output_link"),
    define_change_row("renamed_common_directory", "It reads below a common directory's former name",
                      "directory_rename"),
    define_change_row("removed_common_directory", "It tests a common directory that it has removed",
                      "directory_removal"),
    define_change_row("replaced_common_directory", "It reads below the target of such a rename",
                      "directory_replacement"),
    define_change_row("common_directory_renamed_later", "It renames a common directory in which it "
                      "has changed a file on its first host", "later_rename"),
    define_change_row("common_directory_mode", "It tests a common directory after `chmod`",
                      "directory_mode"),
    define_change_row("common_descriptor_mode", "It tests a common directory after `fchmod`",
                      "descriptor_mode"),
    define_change_row("common_directory_renamed_in_setup", "The setup renames a common directory",
                      "setup_rename"),
    define_change_row("common_file_truncated_in_setup", "The setup truncates a common file",
                      "setup_truncation"),
    define_change_row("common_mode_changed_in_setup", "The setup calls `chmod` on a common "
                      "directory", "setup_mode"),
    define_change_row("common_directory_created_in_setup", "Each rank's setup creates an output "
                      "directory on its host", "setup_creation", EXACT),
]

FOREIGN_CAUSE = "/srv/local/files.*which has changed on one host's disk"


def define_foreign_row(name, description, variant="", cause=FOREIGN_CAUSE, **fields):
    """Returns a row for the feature foreign_changes.c, which is exact if it has no `cause`."""
    return Row(name, description, UNVERIFIED if cause else EXACT, cause,
               features=[f"paths/foreign_changes.c {variant}".strip()], options=COMMON_DIRECTORY,
               host_setup=f"{LOCAL_FILES}\nmkdir inner; cp input inner; ln script inner/link",
               **{"launch_modes": [NODE], "is_combinable": False, **fields})


def check_common_outputs(result):
    files = dict(list_local_files(result))
    for step in range(1, 7):
        assert files[f"/srv/local/files/output/1.{step}"] == (0o644, b"1\n")


FOREIGN_ROWS = [
    define_foreign_row("common_file_changed_by_command", "A subprocess changes a common file that "
                       "the rank reads", "command", launch_modes=[NODE, LAUNCHER]),
    define_foreign_row("common_file_removed_by_command", "A subprocess removes it", "removal"),
    define_foreign_row("common_listing_after_command", "A subprocess creates a file in a common "
                       "directory that the rank lists", "listing"),
    define_foreign_row("common_directory_renamed_by_command", "A subprocess renames the directory "
                       "of a common file", "rename"),
    define_foreign_row("common_link_changed_by_command", "A subprocess changes a common file "
                       "through a hard link", "hard_link"),
    define_foreign_row("common_tree_created_by_command", "A subprocess creates an input in new "
                       "common directories", "new_directory"),
    define_foreign_row("common_file_changed_by_wrapper", "A wrapper changes a common file on one "
                       "host", script="#!/bin/sh\n[ $TIDEMARK_RANK != 1 ] || "
                       "echo 7 >/srv/local/files/input\nexec ./solver\n"),
    define_foreign_row("common_file_changed_on_new_host", "Another rank has changed the common "
                       "file on the new host", "new_host", "input, which another process may have"),
    define_foreign_row("common_output_of_two_ranks", "The rank writes a common file that a rank of "
                       "its new host writes later", "same_output",
                       "has changed.*which rank . uses"),
    define_foreign_row("common_input_of_other_rank", "The rank replaces a common file that a rank "
                       "of its new host reads", "replaced_input", "has changed.*which rank . uses"),
    define_foreign_row("common_input_updated_by_command", "Its subprocess overwrites that file "
                       "through `O_RDWR`", "updated_input", "has changed.*which rank . uses"),
    define_foreign_row("common_inputs_and_outputs", "Each rank runs `mkdir -p`, and writes, reads "
                       "and removes its own files beside a common input", "outputs", cause="",
                       faults=TWO_FAULTS[:1]),
    define_foreign_row("common_output_on_second_host", "The rank writes such a file on its second "
                       "host, and only the worker is killed before it reads that", "late_output",
                       cause="", faults=[Fault(point="output2"), Fault(WORKER_KILL, "output4")]),
    define_foreign_row("kept_common_outputs", "Each rank keeps such files", "kept_outputs",
                       cause="", faults=TWO_FAULTS[:1], check_result=check_common_outputs),
]


def define_output_row(name, description, variant, lost_name="", **fields):
    """Returns a row for the feature closed_output.c, which is exact if it has no `lost_name`."""
    cause = lost_name and f"output /srv/local/{lost_name} is only on the earlier host's disk"
    return Row(name, description, UNVERIFIED if lost_name else EXACT, cause,
               features=[f"paths/closed_output.c {variant}"],
               **{"host_setup": '[ "$HOST_INDEX" != 1 ] || seq 3 >input', "launch_modes": [NODE],
                  "is_combinable": False, **fields})


def list_local_files(result):
    return [(path, file) for files in result.local_paths.values()
            for path, file in files.items() if path.startswith("/srv/local/") and file]


def check_no_local_file(result):
    assert list_local_files(result) == [], list_local_files(result)


def define_kept_row(name, description, variant, contents=b"7", file_name="result", mode=0o644,
                    **fields):
    """Returns such a row after which one remaining host has the output, and no other new file."""
    def check_output(result):
        files = list_local_files(result)
        assert files == [(f"/srv/local/{file_name}", (mode, contents))], files

    return define_output_row(name, description, variant, check_result=check_output, **fields)


OUTPUT_ROWS = [
    define_kept_row("closed_local_output", "The rank has closed an output on the failed host's "
                    "disk", "write", launch_modes=[NODE, LAUNCHER]),
    define_kept_row("local_output_after_two_failures", "Its next host fails too", "write",
                    faults=TWO_FAULTS),
    define_kept_row("local_output_of_setup", "The setup has written it", "setup"),
    define_kept_row("local_output_of_thread", "A second thread has written it", "thread"),
    define_kept_row("local_output_open_at_checkpoint", "It is open at the checkpoint, and is "
                    "changed in several ways and renamed by a relative name afterwards", "edits",
                    b"aXc\0\0de", "inner/result", 0o600),
    define_kept_row("local_output_before_exit", "The rank fails after `tdm_finalize_worker`, and "
                    "its last call has renamed a local output", "last_call",
                    faults=[Fault(point="renamed")]),
    define_kept_row("local_output_of_command", "A command has replaced it by another file",
                    "command", b"8", launch_modes=[NODE, LAUNCHER]),
    define_kept_row("local_output_of_logged_command", "A command has written it since the last "
                    "commit", "logged_command", b"7\n"),
    define_kept_row("local_output_of_child", "A child has written it through an inherited "
                    "descriptor", "child", b"seven\n", "input"),
    define_kept_row("local_output_of_setup_children", "Subprocesses of the setup have written it",
                    "setup_children", b"7\n"),
    define_kept_row("local_output_of_wrapper", "A wrapper has written it", "none", b"7\n",
                    script="#!/bin/sh\n[ $TIDEMARK_RANK != 1 ] || echo 7 >/srv/local/result\n"
                    "./solver\n", launch_modes=[NODE, LAUNCHER]),
    define_kept_row("local_output_before_import", "Python has written it before it loads the "
                    "library", "none", b"7\n", command=[
                        "/usr/bin/python3", "-c", "import os\n"
                        "if os.environ['TIDEMARK_RANK'] == '1':"
                        " print(7, file=open('/srv/local/result', 'w'), flush=True)\n"
                        "os.execl('solver', 'solver')"]),
    define_output_row("updated_local_output", "The rank has first written it since the checkpoint, "
                      "through `O_RDWR`", "update", "input"),
    define_output_row("large_local_output", "The output has over 32 MiB", "large", "result"),
    define_output_row("conflicting_local_output", "The new host has another file at its path",
                      "write", lost_name="result", host_setup="echo 8 >result"),
    define_output_row("local_output_in_renamed_directory", "The rank has renamed its directory",
                      "directory", lost_name="result"),
    define_output_row("local_output_on_same_host", "The rank has closed a local output, and only "
                      "the worker is killed", "write", faults=[Fault(WORKER_KILL)]),
    define_output_row("removed_outputs_of_commands", "A wrapper and a command leave only "
                      "directories and empty lock files there", "disposable_commands",
                      script="#!/bin/sh\nrm $(mktemp -p /srv/local)\nexec ./solver\n",
                      check_result=check_no_local_file),
    define_output_row("removed_local_outputs", "The rank has removed its local files, or has them "
                      "in `TMPDIR` or below `.cache`", "disposable",
                      check_result=check_no_local_file),
]

CHILD_CAUSE = "its subprocess uses /srv/local/files"
REPETITION_CAUSE = "runs a subprocess again"

SUBPROCESS_ROWS = [
    Row(
        "mkdir_command", "Each step runs `mkdir -p` through `system`",
        features=["paths/commands.c"], faults=TWO_FAULTS, starts_subprocess=True),
    Row("command_with_signals", "A command stops, continues and kills its child",
        features=["paths/commands.c signals"], launch_modes=[LAUNCHER], is_combinable=False),
    Row("forked_child", "A child of `fork` reads a file in `TMPDIR`",
        features=["paths/local_use.c fork"], faults=[Fault(point="output3")], is_combinable=False),
    define_local_row("fork_with_local_file", "The rank calls `fork` while a local file is open",
                     "fork_with_descriptor", faults=[Fault(point="output3")]),
    Row("pipeline_command", "The rank fails after the commit that follows `popen`",
        features=["paths/commands.c pipe"], faults=[Fault(point="output3")], is_combinable=False),
    Row("uncommitted_pipeline", "The rank fails between `pclose` and the next commit",
        features=["paths/commands.c pipe"], launch_modes=[LAUNCHER], is_combinable=False),
    Row("uncommitted_printing_command",
        "The rank fails before the commit that follows a `system` that prints",
        features=["paths/commands.c printing"], is_combinable=False),
    Row("running_command", "The rank fails while a command of `system` runs", UNVERIFIED,
        REPETITION_CAUSE, features=["paths/commands.c running"], faults=[Fault(point="command3")],
        launch_modes=[LAUNCHER], is_combinable=False),
    Row("uncommitted_thread_change", "The rank fails before the commit that follows a second "
        "thread's `mkdir`", REFUSED, "other than the initial one, called mkdir",
        features=["paths/commands.c thread"], launch_modes=[LAUNCHER], is_combinable=False),
    define_local_row("local_file_in_command", "A command reads a local file", "command",
                     cause=CHILD_CAUSE),
    define_local_row("local_listing_in_command", "A command's background child lists a local "
                     "directory", "nested_command", cause=CHILD_CAUSE),
    define_local_row("local_script", "A command is a local script", "script", cause=CHILD_CAUSE),
    define_local_row("local_file_in_child", "A child of `fork` reads a local file", "fork",
                     cause=CHILD_CAUSE, faults=[Fault(point="output3")]),
    define_local_row("inherited_local_file", "A command inherits an open local file",
                     "inherited_descriptor", faults=[Fault(point="output3")]),
    define_local_row("local_file_after_finalization", "A command reads a local file after "
                     "`tdm_finalize_worker`", "after_finalization", cause=CHILD_CAUSE),
]

ROWS = (SCRATCH_ROWS + LOCAL_ROWS + COMMON_ROWS + DIFFERENCE_ROWS + CHANGE_ROWS + FOREIGN_ROWS +
        OUTPUT_ROWS + SUBPROCESS_ROWS)
