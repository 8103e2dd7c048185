"""A resume detects what other programs have done to the job's files and to its undo journal."""

import os
import shutil
from itertools import dropwhile
from pathlib import Path

from refusal_test import UNVERIFIED_PATTERN
from sandbox import (SHARED_DIRECTORY, SNAPSHOT_DIRECTORY, Attempt, ResumeTestCase, hosts,
                     run_in_sandbox)


def edit_in_place(path):
    """Changes the first byte, and keeps the size and the modification time."""
    status = path.stat()
    with open(path, "r+b") as file:
        first_byte = file.read(1)[0]
        file.seek(0)
        file.write(bytes([first_byte ^ 1]))
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))


def list_records():
    return sorted(SNAPSHOT_DIRECTORY.glob("undo/*/*.record"),
                  key=lambda path: [int(number) for number in path.stem.split("-")])


class ChangedFilesTest(ResumeTestCase):
    def prepare_older_files(self):
        self.select_program("use_older_files")
        for path in (SHARED_DIRECTORY / directory / name for directory in ("work", "reference")
                     for name in ("input", "older")):
            path.write_text("first line\n")
            shutil.chown(path, hosts.NOBODY_ID)

    def stop_new_job(self, **arguments):
        self.set_holds(4)
        self.stop_job(self.start_job(2, **arguments), 4)
        self.set_holds()

    def expect_detected_edit(self, name, difference="other contents"):
        edit_in_place(SHARED_DIRECTORY / "work" / name)
        self.expect_exit(self.resume_job(2), 1, UNVERIFIED_PATTERN +
                         f"work/{name} has changed since the snapshot: it has {difference}")

    @run_in_sandbox
    def test_closed_output_after_stop(self):
        self.stop_new_job()
        self.expect_detected_edit("frame-3/value")

    @run_in_sandbox
    def test_missing_output_is_exact_once_it_is_back(self):
        self.select_program("archive_directory")
        self.stop_new_job()
        path = SHARED_DIRECTORY / "work/archive-3/summary/table"
        path.rename(SHARED_DIRECTORY / "table")
        self.set_holds(7)
        attempt = self.resume_job(2)
        attempt.wait_for_hold(7)
        attempt.kill_hosts()
        self.assertRegex(attempt.read_log(), "unverified: .*summary/table .* is missing")
        (SHARED_DIRECTORY / "table").rename(path)
        self.set_holds()
        self.expect_exit(self.resume_job(2), 0)
        self.expect_exact_files()

    @run_in_sandbox
    def test_extended_output_after_crash(self):
        self.crash_job(2, 4)
        self.expect_detected_edit("shared.log")

    @run_in_sandbox
    def test_closed_input_after_crash(self):
        self.prepare_older_files()
        self.crash_job(4)
        self.expect_detected_edit("input")

    @run_in_sandbox
    def test_input_that_was_closed_before_initialization(self):
        self.prepare_older_files()
        (SHARED_DIRECTORY / "work/setup_input").write_text("first line\n")
        self.stop_new_job()
        self.expect_detected_edit("setup_input")

    @run_in_sandbox
    def test_large_input_is_exact_until_it_is_edited(self):
        self.select_program("read_large_input")
        with open(SHARED_DIRECTORY / "work/large_input", "wb") as file:
            file.truncate(65 << 20)
        self.stop_new_job()
        self.set_holds(7)
        attempt = self.resume_job(2)
        self.stop_job(attempt, 7)
        self.assertNotIn("unverified", attempt.read_log())
        self.set_holds()
        self.expect_detected_edit("large_input", "another change time")

    @run_in_sandbox
    def test_file_lock_that_a_subprocess_could_take_is_unverified(self):
        self.select_program("hold_file_lock")
        self.stop_new_job()
        self.expect_exit(self.resume_job(2), 1, "file lock .* a subprocess of rank 1 may also take")

    @run_in_sandbox
    def test_older_file_that_job_first_uses_after_snapshot(self):
        self.prepare_older_files()
        self.crash_job(4)
        self.expect_detected_edit("older")

    @run_in_sandbox
    def test_large_output_that_changes_in_parts_is_exact(self):
        self.select_program("extend_large_file")
        self.crash_job(6, 7, 8, 9, last_step=11)
        self.expect_exit(self.resume_job(2), 0)
        self.expect_exact_files()

    @run_in_sandbox
    def test_link_to_input_has_another_target(self):
        self.prepare_older_files()
        path = SHARED_DIRECTORY / "work/input"
        path.rename(SHARED_DIRECTORY / "first")
        path.symlink_to("../first")
        self.stop_new_job()
        path.unlink()
        path.symlink_to("older")
        self.expect_exit(self.resume_job(2), 1,
                         UNVERIFIED_PATTERN + "work/input .* is a symbolic link to older")

    @run_in_sandbox
    def test_new_times_and_copies_are_exact(self):
        self.prepare_older_files()
        self.crash_job(4)
        path = SHARED_DIRECTORY / "work/input"
        os.replace(shutil.copy(path, f"{path}.new"), path)
        os.utime(SHARED_DIRECTORY / "work/output")
        self.expect_exit(self.resume_job(2), 0)
        self.expect_exact_files()

    @run_in_sandbox
    def test_output_on_own_disk_of_each_host(self):
        self.select_program("use_local_file")
        own_hosts = Attempt.create_hosts(2)
        self.stop_new_job(existing_hosts=own_hosts)
        # The coordinator is on one host, and each check names only its first difference.
        for host, name in zip(own_hosts, ("output-0", "output-3")):
            edit_in_place(Path(f"/proc/{host.init_id}/root/srv/local/{name}"))
        attempt = self.resume_job(2, existing_hosts=own_hosts)
        self.expect_exit(attempt, 1, "output-0 has changed since the snapshot")
        self.assertIn("output-3 has changed since the snapshot", attempt.read_log())

    @run_in_sandbox
    def test_newest_records_are_deleted(self):
        self.prepare_older_files()
        self.crash_job(4)
        for path in dropwhile(lambda path: b"work/older" not in path.read_bytes(), list_records()):
            path.unlink()
        self.expect_exit(self.resume_job(2), 1, UNVERIFIED_PATTERN + "undo record .* is missing")

    @run_in_sandbox
    def test_mark_of_subprocess_is_deleted(self):
        self.command = ["resume_solver", "subprocess"]
        self.crash_job(4)
        for path in SNAPSHOT_DIRECTORY.glob("undo/*/*.incomplete"):
            path.unlink()
        self.expect_exit(self.resume_job(2), 1, UNVERIFIED_PATTERN + "mark of a change .* missing")
