"""Two jobs never use one snapshot directory, even without locks between hosts."""

import json
import signal

from sandbox import SHARED_DIRECTORY, SNAPSHOT_DIRECTORY, ResumeTestCase, run_in_sandbox


def isolate_file_locks():
    """The locks of later jobs do not conflict with earlier ones, as on another host of such NFS."""
    (SNAPSHOT_DIRECTORY / "undo/lock").unlink()


class OwnershipTest(ResumeTestCase):
    def start_predecessor(self):
        self.set_holds(4)
        attempt = self.start_job(2, "--report", str(SHARED_DIRECTORY / "report-%n.json"))
        self.write_snapshot(attempt, 4)
        self.run_to_step(attempt, 8)
        isolate_file_locks()
        return attempt

    @run_in_sandbox
    def test_running_predecessor_prevents_rollback(self):
        # The lease is as long as this timeout, so no load lets it expire.
        self.options = ["--failure-timeout", "20"]
        predecessor = self.start_predecessor()
        successor = self.resume_job(2)
        successor.wait_until(lambda: "another job still uses" in successor.read_log()
                             or "continuing" in successor.read_log(), "its wait")
        self.assertNotIn("continuing", successor.read_log())
        successor.kill_hosts()
        self.set_holds()
        self.expect_exit(predecessor, 0)
        self.expect_exact_files()

    @run_in_sandbox
    def test_paused_predecessor_is_superseded(self):
        predecessor = self.start_predecessor()
        for host in predecessor.hosts:
            host.signal_process(-1, signal.SIGSTOP)
        self.set_holds()
        self.expect_exit(self.resume_job(2), 0, "the files are rolled back")
        for host in predecessor.hosts:
            host.resume_processes()
        # The status of nsenter is SIGHUP if its node has exited before it was continued.
        predecessor.wait_for_exit()
        reports = [json.loads(path.read_text()) for path in SHARED_DIRECTORY.glob("report-*.json")]
        self.assertEqual([report["exit_status"] for report in reports], [1, 1])
        self.assertIn("another job has taken over", predecessor.read_log())
        self.expect_exact_files()

    @run_in_sandbox
    def test_finished_job_keeps_its_results(self):
        self.set_holds(4)
        attempt = self.start_job(2)
        self.write_snapshot(attempt, 4)
        self.set_holds()
        self.expect_exit(attempt, 0)
        expected_files = self.read_files()
        self.expect_exit(self.resume_job(2), 1, "has finished.* remove .*/finished")
        self.assertEqual(self.read_files(), expected_files)
        next(SNAPSHOT_DIRECTORY.glob("undo/*/finished")).unlink()
        self.expect_exit(self.resume_job(2), 0, "the files are rolled back")
        self.expect_exact_files()

    @run_in_sandbox
    def test_fallback_ignores_snapshot_of_other_job(self):
        self.set_holds(4)
        second_job = self.start_job(4, "--unavailable-timeout", "10", name="reference",
                                    has_launcher=True)
        second_job.wait_for_hold(4)
        first_job = self.start_job(2)
        first_job.wait_until(lambda: len(first_job.read_output().splitlines()) >= 4, "step 4")
        self.stop_job(first_job, 4)
        second_job.kill_hosts([1, 2])
        second_job.wait_until(
            lambda: second_job.has_ended() or "falls back" in second_job.read_log(), "its end")
        self.assertNotIn("falls back", second_job.read_log())
        self.expect_exit(second_job, 1)

    @run_in_sandbox
    def test_stopped_job_leaves_no_record_to_wait_for(self):
        self.set_holds(4)
        self.stop_job(self.start_job(2), 4)
        self.assertEqual([path for path in (SNAPSHOT_DIRECTORY / "undo/owners").iterdir()
                          if path.is_dir()], [])
