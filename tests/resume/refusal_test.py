"""A resume that cannot be shown to be exact is refused before any file changes, or unverified."""

import shutil
import subprocess

from sandbox import (SHARED_DIRECTORY, SNAPSHOT_DIRECTORY, Attempt, ResumeTestCase, run_as_user,
                     run_in_sandbox)

UNVERIFIED_PATTERN = "has finished, but .* unverified: the files may differ .*"


class RefusalTest(ResumeTestCase):
    def expect_refusal(self, message, *options, **arguments):
        files = self.read_files()
        self.expect_exit(self.resume_job(2, *options, **arguments), 1, message)
        self.assertEqual(self.read_files(), files)

    @run_in_sandbox
    def test_refusals_change_no_file(self):
        self.crash_job(4)
        image_path = sorted(SNAPSHOT_DIRECTORY.glob("*.image"))[-1]
        for path in (image_path, *SNAPSHOT_DIRECTORY.glob("*.manifest"),
                     SNAPSHOT_DIRECTORY / "undo", next(SNAPSHOT_DIRECTORY.glob("undo/*/*.record"))):
            mode = path.stat().st_mode
            path.chmod(mode | 0o020)
            self.expect_refusal(f"{path} has owner 65534 and mode 0[67]20")
            path.chmod(mode)
        image_path.chmod(0o644)
        shutil.chown(image_path, "root")
        self.expect_refusal(f"{image_path} has owner 0")
        shutil.chown(image_path, "nobody")
        contents = image_path.read_bytes()
        image_path.write_bytes(contents[:-1])
        self.expect_refusal("no complete snapshot.* is truncated")
        image_path.write_bytes(contents)
        self.expect_refusal("requires --base-address", "--base-address", "0x300000000000")
        self.expect_refusal("only with the command `resume_solver`",
                            command=["resume_solver", "split"])
        run_as_user("cp", "-a", SNAPSHOT_DIRECTORY, SHARED_DIRECTORY / "copy", check=True)
        files = self.read_files()
        self.expect_exit(Attempt(2, self.command, ["--resume", SHARED_DIRECTORY / "copy"]), 1,
                         "copy is a copy")
        self.assertEqual(self.read_files(), files)
        self.expect_exit(self.resume_job(2), 0)
        self.expect_exact_files()

    @run_in_sandbox
    def test_ignored_images_start_in_main_without_rollback(self):
        self.crash_job(4)
        self.expect_exit(self.resume_job(2, "--ignore-images"), 1, "TDM_RESUMABLE, so the program")
        self.assertEqual(list(SNAPSHOT_DIRECTORY.glob("rolled-back*")), [])
        self.expect_exit(self.resume_job(2), 0)
        self.expect_exact_files()

    @run_in_sandbox
    def test_trial_restore_precedes_rollback(self):
        self.set_holds(4)
        attempt = self.start_job(2)
        self.write_snapshot(attempt, 4)
        attempt.wait_for_hold(4)
        attempt.kill_hosts()
        held_size = (SHARED_DIRECTORY / "held/4").stat().st_size
        (SHARED_DIRECTORY / "work/history-2").unlink()
        self.expect_refusal("rank 2 cannot continue, so no file was changed.*history-2")
        self.assertEqual((SHARED_DIRECTORY / "held/4").stat().st_size, held_size)

    @run_in_sandbox
    def test_trial_restore_omits_only_the_restored_paths(self):
        self.select_program("rotate_beside_open_files")
        self.crash_job(4)
        path = SHARED_DIRECTORY / "work/history"
        path.rename(SHARED_DIRECTORY / "history")
        self.expect_refusal("rank 0 cannot continue, so no file was changed.*work/history")
        (SHARED_DIRECTORY / "history").rename(path)
        self.expect_exit(self.resume_job(2), 0)
        self.expect_exact_files()

    @run_in_sandbox
    def test_running_job_prevents_rollback(self):
        self.set_holds(4)
        attempt = self.start_job(2)
        self.write_snapshot(attempt, 4)
        self.run_to_step(attempt, 8)
        second_attempt = self.resume_job(2)
        second_attempt.wait_until(lambda: "another job still uses" in second_attempt.read_log(),
                                  "its wait")
        second_attempt.kill_hosts()
        self.set_holds()
        self.expect_exit(attempt, 0)
        self.expect_exact_files()

    @run_in_sandbox
    def test_subprocess_after_snapshot_is_unverified(self):
        self.command = ["resume_solver", "subprocess"]
        self.crash_job(4)
        self.expect_exit(self.resume_job(2), 1, UNVERIFIED_PATTERN + "started a subprocess")

    @run_in_sandbox
    def test_subprocess_before_snapshot_is_exact(self):
        self.command = ["resume_solver", "subprocess"]
        self.crash_job(4, 8)
        self.expect_exit(self.resume_job(2), 0)
        self.expect_exact_files()

    @run_in_sandbox
    def test_output_of_other_thread_is_unverified(self):
        self.command = ["resume_solver", "thread"]
        self.crash_job(4)
        self.expect_exit(self.resume_job(2), 1, UNVERIFIED_PATTERN + "thread other than")

    @run_in_sandbox
    def test_common_file_that_changed_before_stop_is_unverified(self):
        self.command = ["resume_solver", "common"]
        self.options = ["--common-directory", "/srv/local"]
        self.set_holds(4)
        self.stop_job(self.start_job(2), 4)
        self.set_holds()
        self.expect_exit(self.resume_job(2), 1, "has finished, but .*changed before the snapshot")

    def resume_on_first_host(self, output_name):
        """Rank 0 keeps /srv/local/input open. Rank 3 then writes `output_name` on its host."""
        self.command = ["resume_solver", "open_input", f"/srv/local/{output_name}"]
        self.options = ["--common-directory", "/srv/local"]
        hosts = Attempt.create_hosts(2)
        for host in hosts:
            subprocess.run(host.build_command("/srv/local", ["sh", "-c", "echo 7 >input"]),
                           check=True)
        self.set_holds(4)
        self.stop_job(self.start_job(2, existing_hosts=hosts), 4)
        self.set_holds()
        return self.resume_job(1, "--replicas", "1", existing_hosts=hosts[:1])

    @run_in_sandbox
    def test_change_of_common_file_that_was_opened_before_stop_is_unverified(self):
        self.expect_exit(self.resume_on_first_host("input"), 1,
                         "has finished, but .*it has changed .*, which rank 0 uses")

    @run_in_sandbox
    def test_common_output_beside_file_that_was_opened_before_stop_is_exact(self):
        self.expect_exit(self.resume_on_first_host("output"), 0)
        self.assertEqual((SHARED_DIRECTORY / "work/input.log").read_text(), "7\n")

    @run_in_sandbox
    def test_open_file_that_changed_after_stop_is_unverified(self):
        self.set_holds(4)
        self.stop_job(self.start_job(2), 4)
        (SHARED_DIRECTORY / "work/history-1").write_text("")
        self.set_holds()
        self.expect_exit(self.resume_job(2), 1, UNVERIFIED_PATTERN + "history-1 .* has 0 bytes")

    @run_in_sandbox
    def test_missing_record_is_unverified(self):
        self.crash_job(4)
        path = next(SNAPSHOT_DIRECTORY.glob("undo/*/*-1.record"))
        path.with_name(path.name.replace("-1.", "-0.")).unlink()
        attempt = self.resume_job(2)
        self.assertNotIn(0, attempt.wait_for_exit())
        self.assertRegex(attempt.read_log(), "unverified: .* is missing")

    @run_in_sandbox
    def test_truncated_output_is_unverified(self):
        self.crash_job(4)
        (SHARED_DIRECTORY / "work/shared.log").write_text("")
        self.expect_exit(self.resume_job(2), 1, UNVERIFIED_PATTERN + "truncated .*shared.log")

    @run_in_sandbox
    def test_replaced_output_is_unverified(self):
        self.crash_job(4)
        run_as_user("sed", "-i", "s/1/2/", SHARED_DIRECTORY / "work/shared.log", check=True)
        self.expect_exit(self.resume_job(2), 1, UNVERIFIED_PATTERN + "shared.log has been replaced")

    @run_in_sandbox
    def test_journal_that_may_be_outdated_is_unverified(self):
        self.set_holds(4)
        self.stop_job(self.start_job(2), 4)
        copy_directory = SHARED_DIRECTORY / "copy"
        run_as_user("cp", "-a", SNAPSHOT_DIRECTORY, copy_directory, check=True)
        held_path = SHARED_DIRECTORY / "held/4"
        held_contents = held_path.read_bytes()
        for options, message in (
                (["--resume", copy_directory], "directory was copied"),
                (["--resume", SNAPSHOT_DIRECTORY, "--snapshot-directory",
                  SHARED_DIRECTORY / "other"], "continuing 4 processes"),
                (["--resume", SNAPSHOT_DIRECTORY], "another --snapshot-directory")):
            attempt = Attempt(2, self.command, options)
            attempt.wait_for_hold(4)
            attempt.kill_hosts()
            self.assertIn(message, attempt.read_log())
            self.assertEqual("unverified" in attempt.read_log(), "continuing" not in message)
            # The job has appended to this file, which the next resume would report instead.
            held_path.write_bytes(held_contents)

    @run_in_sandbox
    def test_partly_read_standard_input_is_refused(self):
        self.command = ["resume_solver", "input"]
        self.crash_job(4, standard_input=b"ab")
        attempt = self.resume_job(2, standard_input=b"ab")
        self.assertNotIn(0, attempt.wait_for_exit())
        self.assertIn("it reads the standard input", attempt.read_log())
