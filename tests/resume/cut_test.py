"""A snapshot has each rank's process, files and output as of one instant."""

import shutil

from sandbox import (PYTHON_EXECUTABLE, SHARED_DIRECTORY, STOPPED_STATUS, TESTS_DIRECTORY,
                     WORKER_COUNT, ResumeTestCase, run_as_user, run_in_sandbox)

EXPECTED_LINES = sorted(line for rank in range(WORKER_COUNT) for step in (1, 2, 3) for line in (
    f"rank {rank} reaches step {step}", f"rank {rank} step {step} begins, and ends"))


class CutTest(ResumeTestCase):
    def select_program(self, function_name):
        shutil.copy(TESTS_DIRECTORY / "resume/programs/cut_user.py", SHARED_DIRECTORY)
        self.command = [PYTHON_EXECUTABLE, "../cut_user.py", function_name]

    def stop_and_resume(self, function_name, *arguments_of_attempts):
        """Stops each attempt but the last in step 2. Returns the attempts."""
        self.select_program(function_name)
        self.set_holds(2)
        attempts = []
        for arguments in arguments_of_attempts:
            if attempts:
                self.stop_job(attempts[-1], 2)
            attempts.append((self.resume_job if attempts else self.start_job)(2, **arguments))
        self.set_holds()
        self.expect_exit(attempts[-1], 0)
        return attempts

    def expect_whole_lines(self, outputs):
        self.assertEqual(sorted("".join(outputs).splitlines()), EXPECTED_LINES)

    @run_in_sandbox
    def test_incomplete_lines_outlast_stops_under_launcher_and_nodes(self):
        attempts = self.stop_and_resume("print_incomplete_line", {"has_launcher": True},
                                        {"has_launcher": True}, {}, {})
        self.expect_whole_lines(attempt.read_output() for attempt in attempts)
        self.expect_whole_lines(attempt.output_path.read_text() for attempt in attempts)

    @run_in_sandbox
    def test_incomplete_lines_outlast_stop_without_output_copy(self):
        self.options = ["--no-output-copy"]
        attempts = self.stop_and_resume("print_incomplete_line", {}, {})
        self.expect_whole_lines(
            run_as_user("tidemark", "output", "--follow", "--run-directory", attempt.run_directory,
                        input="").stdout for attempt in attempts)

    @run_in_sandbox
    def test_fallback_prints_whole_lines(self):
        self.select_program("print_incomplete_line")
        self.set_holds(2)
        attempt = self.start_job(4, "--unavailable-timeout", "10", has_launcher=True)
        self.write_snapshot(attempt, 2)
        attempt.kill_hosts([1, 2])
        attempt.wait_until(lambda: "discarded the later commits" in attempt.read_log(),
                           "the fallback")
        self.set_holds()
        self.expect_exit(attempt, 0)
        self.expect_whole_lines([attempt.read_output()])

    @run_in_sandbox
    def test_fallback_removes_error_of_page_fault_from_log(self):
        self.select_program("access_pages_after_hold")
        self.command = ["sh", "-c", 'exec "$@" 2>>log-$TIDEMARK_RANK', "sh", *self.command]
        self.set_holds(1)
        attempt = self.start_job(4, "--unavailable-timeout", "10", has_launcher=True)
        self.write_snapshot(attempt, 1)
        self.set_holds(2)
        attempt.wait_until(lambda: len(list(SHARED_DIRECTORY.glob("work/waiting-*"))) ==
                           WORKER_COUNT, "the hold without barriers")
        attempt.kill_hosts([1, 2])
        self.set_holds()
        self.expect_exit(attempt, 0, "discarded the later commits")
        files = self.read_files()
        self.assertEqual([files[f"log-{rank}"][1] for rank in range(WORKER_COUNT)],
                         [b"step 1\nstep 2\nstep 3\n"] * WORKER_COUNT)

    @run_in_sandbox
    def test_output_after_release_leaves_resumed_rank_protected(self):
        self.select_program("print_after_release")
        self.crash_job(2, last_step=2)
        self.set_holds(3)
        attempt = self.resume_job(3, has_launcher=True)
        attempt.wait_until(lambda: "waiting" in attempt.read_output(), "the hold")
        attempt.kill_hosts([0])
        self.set_holds()
        self.expect_exit(attempt, 0)

    @run_in_sandbox
    def test_stop_after_write_of_thread_inside_split_barrier(self):
        self.stop_and_resume("write_on_thread", {}, {})

    @run_in_sandbox
    def test_write_of_thread_after_snapshot_is_unverified(self):
        self.select_program("write_on_thread")
        self.crash_job(2, last_step=2)
        self.expect_exit(self.resume_job(2), 1, "unverified: .*a thread other than the initial one")

    @run_in_sandbox
    def test_thread_prints_nothing_after_cut_of_stop(self):
        self.select_program("print_on_thread")
        self.set_holds(2)
        attempt = self.start_job(2, has_launcher=True)
        attempt.wait_for_hold(2)
        # A stop fails if the thread is inside its write at the cut.
        attempt.wait_until(lambda: attempt.request_snapshot("--stop").returncode == 0, "the stop")
        self.expect_exit(attempt, STOPPED_STATUS)
        resumed_attempt = self.resume_job(2, has_launcher=True)
        resumed_attempt.wait_until(resumed_attempt.read_output, "the thread's next line")
        self.set_holds()
        self.expect_exit(resumed_attempt, 0)
        output = attempt.read_output() + resumed_attempt.read_output()
        lines = [line for line in output.splitlines() if line.startswith("2 ")]
        self.assertEqual(lines, [f"2 {number}" for number in range(len(lines))])

    @run_in_sandbox
    def test_stop_with_file_lock_inside_split_barrier(self):
        attempts = self.stop_and_resume("append_under_file_lock", {}, {})
        # The stop has preceded the writes inside its barrier.
        self.assertNotIn("rolled back", attempts[1].read_log())

    @run_in_sandbox
    def test_stop_while_ranks_wait_for_file_inside_split_barrier(self):
        self.stop_and_resume("wait_for_file_of_other_rank", {}, {})
