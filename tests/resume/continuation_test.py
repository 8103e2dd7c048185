"""An unchanged program continues from a snapshot on other hosts, with exact files."""

import os
import re
import shutil
from pathlib import Path

from sandbox import (SHARED_DIRECTORY, SNAPSHOT_DIRECTORY, STOPPED_STATUS, ResumeTestCase,
                     run_as_user, run_in_sandbox)


def list_manifests():
    return sorted(SNAPSHOT_DIRECTORY.glob("*.manifest"),
                  key=lambda path: int(path.name.split("-")[1]))


def list_images(manifest_path):
    return sorted(SNAPSHOT_DIRECTORY.glob(f"barrier-{manifest_path.name.split('-')[1]}-*.image"))


class ContinuationTest(ResumeTestCase):
    @run_in_sandbox
    def test_stops_under_nodes(self):
        self.check_stops()
        for path in SNAPSHOT_DIRECTORY.iterdir():
            self.assertEqual(path.stat().st_mode & 0o077, 0, path)

    @run_in_sandbox
    def test_stops_in_split_barriers_under_launcher(self):
        self.command = ["resume_solver", "split"]
        self.check_stops(has_launcher=True)

    @run_in_sandbox
    def test_crash_keeps_what_the_rollback_removes(self):
        self.check_crash()
        backup_directory, = (SNAPSHOT_DIRECTORY / "rolled-back").glob("*/srv/shared/work")
        self.assertEqual((backup_directory / "frame-10/value").read_bytes(),
                         self.read_files()["frame-10/value"][1])
        history = self.read_files()["history-1"][1]
        offset = history.index(b"step 5 ")
        self.assertEqual((backup_directory / f"history-1.from-byte-{offset}").read_bytes(),
                         history[offset:history.index(b"step 11 ")])

    @run_in_sandbox
    def test_crash_with_split_barriers_and_replay(self):
        self.command, self.options = ["resume_solver", "split"], ["--replication", "replay"]
        self.check_crash()

    def terminate_job(self, variant):
        self.command = ["resume_solver", variant]
        self.set_holds(4)
        attempt = self.start_job(2, has_launcher=True)
        self.write_snapshot(attempt, 4)
        self.run_to_step(attempt, 8)
        attempt.processes[0].terminate()
        self.expect_exit(attempt, 143)
        self.assertIn(b"terminated", self.read_files()["shared.log"][1])
        self.set_holds()

    @run_in_sandbox
    def test_outputs_after_termination_signal_are_rolled_back(self):
        self.terminate_job("flag")
        self.expect_exit(self.resume_job(3), 0)
        self.expect_exact_files()

    @run_in_sandbox
    def test_outputs_of_termination_handlers_are_rolled_back(self):
        self.terminate_job("handler")
        self.expect_exit(self.resume_job(3), 0)
        self.expect_exact_files()

    @run_in_sandbox
    def test_outputs_of_termination_handlers_on_other_threads_are_rolled_back(self):
        self.terminate_job("thread_handler")
        self.expect_exit(self.resume_job(3), 0)
        self.expect_exact_files()

    @run_in_sandbox
    def test_new_job_discards_records_of_earlier_job(self):
        self.crash_job(8)
        for path in SNAPSHOT_DIRECTORY.glob("*.manifest"):
            path.unlink()
        run_as_user("find", SHARED_DIRECTORY / "work", "-mindepth", "1", "-delete", check=True)
        self.set_holds(1)
        self.stop_job(self.start_job(2), 1)
        self.set_holds()
        self.expect_exit(self.resume_job(2), 0)
        self.expect_exact_files()

    @run_in_sandbox
    def test_crash_with_snapshots_on_another_file_system(self):
        self.mount_snapshot_directory()
        # The second rollback meets the copies that the first has made of removed files.
        self.crash_job(3, 5)
        self.set_holds(5)
        attempt = self.resume_job(2)
        attempt.wait_for_hold(5)
        attempt.kill_hosts()
        list_images(list_manifests()[1])[0].unlink()
        self.set_holds()
        self.expect_exit(self.resume_job(2), 0, "using the previous generation")
        self.expect_exact_files()

    @run_in_sandbox
    def test_open_files_and_directory_are_removed_after_snapshot(self):
        self.select_program("remove_open_files")
        self.crash_job(4)
        # The second rollback replaces the copies that the first has made.
        self.set_holds(8)
        attempt = self.resume_job(2)
        attempt.wait_for_hold(8)
        attempt.kill_hosts()
        self.set_holds()
        self.expect_exit(self.resume_job(2), 0)
        self.expect_exact_files()

    def check_crash_of_program(self, function_name):
        self.select_program(function_name)
        self.crash_job(4)
        self.expect_exit(self.resume_job(2), 0, "the files are rolled back")
        self.expect_exact_files()

    @run_in_sandbox
    def test_only_the_removed_file_of_the_snapshot_is_saved(self):
        self.select_program("pass_tile")
        self.crash_job(3)
        records = b"".join(path.read_bytes() for path in SNAPSHOT_DIRECTORY.glob("undo/*/*.record"))
        self.assertEqual(re.findall(rb"tile of step (\d+)", records), [b"3"])
        self.expect_exit(self.resume_job(2), 0)
        self.expect_exact_files()

    @run_in_sandbox
    def test_longest_names_and_paths_are_rolled_back(self):
        self.check_crash_of_program("use_long_names")
        paths = SNAPSHOT_DIRECTORY.glob("rolled-back/*/long-path-*/path")
        self.assertIn("/srv/shared/work/" + "n" * 255, [path.read_text() for path in paths])

    @run_in_sandbox
    def test_symbolic_link_on_another_file_system_is_rolled_back(self):
        self.mount_snapshot_directory()
        self.check_crash_of_program("replace_symbolic_link")

    @run_in_sandbox
    def test_crash_of_a_wrapper_with_tee(self):
        self.command = ["sh", "-c", "resume_solver | tee output-$TIDEMARK_RANK"]
        self.crash_job(4)
        self.set_holds(5)
        attempt = self.resume_job(2)
        attempt.wait_for_hold(5)
        self.assertNotIn(b"step 6", self.read_files()["output-0"][1])
        self.set_holds()
        self.expect_exit(attempt, 0)
        self.expect_exact_files()

    @run_in_sandbox
    def test_damaged_image_selects_previous_generation(self):
        self.crash_job(2, 5, 8)
        self.assertEqual(len(list_manifests()), 2)
        image_path = list_images(list_manifests()[1])[-1]
        contents = image_path.read_bytes()
        image_path.write_bytes(contents[:-1] + bytes([contents[-1] ^ 1]))
        self.set_holds(6)
        attempt = self.resume_job(2)
        attempt.wait_for_hold(6)
        self.assertRegex(attempt.read_log(), "using the previous generation.*does not match")
        attempt.kill_hosts()
        # The files no longer belong to the later generation, even if its image is intact again.
        image_path.write_bytes(contents)
        self.set_holds()
        self.expect_exit(self.resume_job(2), 0, "using the previous generation.*does not lead to")
        self.expect_exact_files()

    @run_in_sandbox
    def test_generation_without_images_keeps_the_last_with_them(self):
        self.command = ["resume_solver", "pipe"]
        self.set_holds(4)
        attempt = self.start_job(2)
        for step in (4, 7, 8):
            self.write_snapshot(attempt, step)
        self.assertRegex(attempt.read_log(), "--resume cannot continue the processes.*rank 0")
        result = attempt.request_snapshot("--stop")
        self.assertEqual(result.returncode, 1)
        self.assertRegex(result.stderr, "processes could not continue.*the job continues")
        self.run_to_step(attempt, 9)
        attempt.kill_hosts()
        self.set_holds()
        # Nothing shows what the program has done with its pipe.
        self.expect_exit(self.resume_job(2), 1, "using the previous generation.*lacks its process "
                                                "images(?s:.*)has finished, but .*pipe")
        self.expect_exact_files()

    @run_in_sandbox
    def test_snapshots_send_no_checkpoint_and_replay_passes_them(self):
        self.set_holds(3)
        attempt = self.start_job(3, "--verbose", "--max-replay-time", "3600")
        for step in (3, 6):
            self.write_snapshot(attempt, step)
        self.run_to_step(attempt, 9)
        self.assertNotIn("freed a checkpoint", attempt.read_log())
        attempt.kill_hosts([1])
        self.set_holds()
        self.expect_exit(attempt, 0, r"rank \d replays \d+ commits")
        self.assertEqual(attempt.read_output(), self.expect_exact_files())

    @run_in_sandbox
    def test_host_fails_during_stop_and_during_resume(self):
        self.set_holds(4)
        attempt = self.start_job(3)
        attempt.wait_for_hold(4)
        request = attempt.start_request("--stop")
        attempt.wait_until(lambda: any(SNAPSHOT_DIRECTORY.glob("barrier-*")), "a snapshot's file")
        attempt.kill_hosts([0])
        self.expect_exit(attempt, STOPPED_STATUS)
        self.assertEqual(request.wait(), 0)
        self.set_holds(10)
        attempt = self.resume_job(3)
        attempt.wait_until(lambda: "continuing" in attempt.read_log(), "the rollback's end")
        attempt.kill_hosts([1])
        attempt.wait_for_hold(10)
        attempt.kill_hosts([0, 2])
        self.set_holds()
        # The coordinator fails in its rollback, or after it.
        attempt = self.resume_job(3)
        attempt.wait_until((SNAPSHOT_DIRECTORY / "rolled-back").exists, "the rollback")
        attempt.kill_hosts([0])
        self.expect_exit(attempt, 0)
        self.expect_exact_files()

    @run_in_sandbox
    def test_all_hosts_fail_during_rollback(self):
        self.crash_job(2, last_step=11)
        self.set_holds(11)
        for _ in range(3):
            record_count = len(list(SNAPSHOT_DIRECTORY.glob("undo/*/*.record")))
            attempt = self.resume_job(2)
            attempt.wait_until(
                lambda: len(list(SNAPSHOT_DIRECTORY.glob("undo/*/*.record"))) < record_count or
                "continuing" in attempt.read_log(), "the rollback")
            attempt.kill_hosts()
        self.set_holds()
        self.expect_exit(self.resume_job(2), 0)
        self.expect_exact_files()

    @run_in_sandbox
    def test_lost_shard_falls_back_to_snapshot(self):
        self.set_holds(4)
        attempt = self.start_job(4, "--unavailable-timeout", "10", has_launcher=True)
        self.write_snapshot(attempt, 4)
        self.run_to_step(attempt, 9)
        attempt.kill_hosts([1, 2])
        attempt.wait_until(lambda: "discarded the later commits" in attempt.read_log(),
                           "the fallback")
        self.set_holds()
        self.expect_exit(attempt, 0)
        expected_lines = self.expect_exact_files().splitlines()
        self.assertEqual(attempt.read_output().splitlines(),
                         expected_lines[:9] + expected_lines[4:])

    @run_in_sandbox
    def test_stored_runtime_continues_after_upgrade(self):
        prefix = SHARED_DIRECTORY / "installation"
        for path in ("bin/tidemark", "bin/tidemark-doctor-worker", "bin/resume_solver",
                     "lib/libtidemark.so.0"):
            (prefix / path).parent.mkdir(parents=True, exist_ok=True)
            shutil.copy(Path("/srv/prefix", path), prefix / path)
        self.command = [str(prefix / "bin/resume_solver")]
        self.crash_job(4, program=str(prefix / "bin/tidemark"))
        for path in (prefix / "bin/tidemark", prefix / "lib/libtidemark.so.0"):
            shutil.copy(path, f"{path}.new")
            with open(f"{path}.new", "ab") as file:
                file.write(b"another build")
            os.replace(f"{path}.new", path)
        program, = SNAPSHOT_DIRECTORY.glob("runtime-*/bin/tidemark")
        self.expect_exit(self.resume_job(2, program=str(prefix / "bin/tidemark")), 1,
                         f"repeat the command with {program}")
        (prefix / "lib/libtidemark.so.0").rename(prefix / "library")
        self.set_holds(8)
        attempt = self.resume_job(3, program=str(program))
        attempt.wait_for_hold(8)
        attempt.kill_hosts([0])
        self.set_holds()
        self.expect_exit(attempt, 0)
        (prefix / "library").rename(prefix / "lib/libtidemark.so.0")
        self.expect_exact_files()
