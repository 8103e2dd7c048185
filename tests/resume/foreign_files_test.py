"""A rollback changes only what it has proved to be the job's, and a refusal can be repeated."""

import os
import shutil

from refusal_test import UNVERIFIED_PATTERN
from sandbox import SHARED_DIRECTORY, ResumeTestCase, hosts, run_in_sandbox

WORK_DIRECTORY = SHARED_DIRECTORY / "work"


class ForeignFilesTest(ResumeTestCase):
    def expect_refusal(self, message):
        files = self.read_files()
        self.expect_exit(self.resume_job(2), 1, message + ".*none was changed")
        self.assertEqual(self.read_files(), files)

    @run_in_sandbox
    def test_foreign_changes_are_refused_until_they_are_undone(self):
        self.crash_job(4)
        for name, transform in (("shared.log", lambda contents: contents + b"other job\n"),
                                ("frame-10/value", lambda contents: b"x" + contents[1:]),
                                ("latest", lambda contents: b"other run\n")):
            path = WORK_DIRECTORY / name
            contents = path.read_bytes()
            path.write_bytes(transform(contents))
            self.expect_refusal(f"another program has written to {path}")
            path.write_bytes(contents)
        self.expect_exit(self.resume_job(2), 0)
        self.expect_exact_files()

    @run_in_sandbox
    def test_other_directory_at_the_same_path_is_refused(self):
        self.select_program("create_file_after_snapshot")
        self.crash_job(4)
        WORK_DIRECTORY.rename(SHARED_DIRECTORY / "crashed")
        shutil.copytree(SHARED_DIRECTORY / "crashed", WORK_DIRECTORY)
        self.expect_refusal(f"the directory {WORK_DIRECTORY}, .* is now another one")
        shutil.rmtree(WORK_DIRECTORY)
        (SHARED_DIRECTORY / "crashed").rename(WORK_DIRECTORY)
        self.expect_exit(self.resume_job(2), 0)
        self.expect_exact_files()

    @run_in_sandbox
    def test_kept_directory_is_absent_until_the_job_creates_it(self):
        self.select_program("create_directory_with_header")
        self.crash_job(4)
        plot_path = WORK_DIRECTORY / "results/gauges/plot"
        plot_path.write_text("the user's plot\n")
        # The second rollback keeps the directories again.
        self.set_holds(8)
        attempt = self.resume_job(2)
        attempt.wait_for_hold(8)
        attempt.kill_hosts()
        self.set_holds()
        self.expect_exit(self.resume_job(2), 0)
        self.assertEqual(plot_path.read_text(), "the user's plot\n")
        plot_path.unlink()
        self.expect_exact_files()

    @run_in_sandbox
    def test_unverified_resume_leaves_unproved_files(self):
        self.command = ["resume_solver", "subprocess"]
        self.crash_job(4)
        with open(WORK_DIRECTORY / "shared.log", "a") as output:
            output.write("other job\n")
        self.expect_exit(self.resume_job(2), 1, UNVERIFIED_PATTERN)
        self.assertIn("other job\n", (WORK_DIRECTORY / "shared.log").read_text())

    @run_in_sandbox
    def test_copy_of_removed_file_keeps_its_names_and_attributes(self):
        self.mount_snapshot_directory()
        self.select_program("rotate_by_link")
        self.crash_job(4)
        self.set_holds(4)
        attempt = self.resume_job(2)
        attempt.wait_for_hold(4)
        status = (WORK_DIRECTORY / "restart").stat()
        self.assertEqual((status.st_mode & 0o777, status.st_mtime, status.st_uid),
                         (0o640, 4, hosts.NOBODY_ID))
        self.assertTrue(os.path.samefile(WORK_DIRECTORY / "restart", WORK_DIRECTORY / "newest"))
        self.set_holds()
        self.expect_exit(attempt, 0)
        self.expect_exact_files()

    @run_in_sandbox
    def test_renamed_older_directory_does_not_move_foreign_files(self):
        self.select_program("archive_directory")
        self.crash_job(4)
        for name, reported_name in (("plot", "plot"), ("gauges/plot", "gauges/plot"),
                                    ("summary/plot", "summary")):
            plot_path = WORK_DIRECTORY / "archive-5" / name
            plot_path.write_text("the user's plot\n")
            self.expect_refusal(f"another program has created .*archive-5/{reported_name}")
            plot_path.unlink()
        self.expect_exit(self.resume_job(2), 0)
        self.expect_exact_files()
