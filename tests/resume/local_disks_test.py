"""A program without restart code continues from snapshots on the hosts' own disks."""

import re
import shutil
import subprocess
from pathlib import Path

from refusal_test import UNVERIFIED_PATTERN
from sandbox import (ENVIRONMENT, SHARED_DIRECTORY, TIMEOUT_SECONDS, Attempt, ResumeTestCase,
                     run_in_sandbox)

LOCAL_DIRECTORY = "/var/tmp/snapshots"
STEP_COUNT = 12


def get_disk_path(host):
    return Path("/srv/disk", host.name, "var_tmp/snapshots")


def replace_host(host):
    """Returns a new host with the disk of `host`, as after a reboot."""
    new_host, = Attempt.create_hosts(1)
    get_disk_path(host).rename(get_disk_path(new_host))
    return new_host


class LocalDisksTest(ResumeTestCase):
    def start_job(self, node_count, *options, **arguments):
        attempt = Attempt(node_count, self.command,
                          ["--snapshot-directory", LOCAL_DIRECTORY, *options], **arguments)
        # `tidemark snapshot --stop` needs to see the directory.
        attempt.request_prefix = attempt.hosts[0].enter_command
        return attempt

    def resume_on_hosts(self, hosts):
        return self.start_job(len(hosts), "--resume", LOCAL_DIRECTORY, existing_hosts=hosts)

    def crash_on_hosts(self, *snapshot_steps):
        """Returns three hosts with the disks of a job that has lost all its machines."""
        hosts = Attempt.create_hosts(3)
        self.crash_job(*snapshot_steps, existing_hosts=hosts)
        return [replace_host(host) for host in hosts]

    def stop_on_hosts(self, host_count=3):
        hosts = Attempt.create_hosts(host_count)
        self.set_holds(4)
        self.stop_job(self.start_job(host_count, existing_hosts=hosts), 4)
        self.set_holds()
        return hosts

    @run_in_sandbox
    def test_stops_survive_the_loss_of_one_disk_each(self):
        hosts = self.stop_on_hosts()
        hosts = [*Attempt.create_hosts(1), hosts[2], hosts[1]]
        self.set_holds(7)
        self.stop_job(self.resume_on_hosts(hosts), 7)
        self.set_holds()
        self.expect_exit(self.resume_on_hosts(hosts[:2]), 0, "continuing 4 processes")
        self.expect_exact_files()

    @run_in_sandbox
    def test_stop_on_two_hosts_survives_the_loss_of_one_disk(self):
        hosts = self.stop_on_hosts(2)
        self.expect_exit(self.resume_on_hosts([hosts[1], *Attempt.create_hosts(1)]), 0)
        self.expect_exact_files()

    @run_in_sandbox
    def test_stop_on_so_many_hosts_that_they_relay_requests(self):
        hosts = self.stop_on_hosts(11)
        self.expect_exit(self.resume_on_hosts(hosts[:0:-1]), 0, "continuing 4 processes")
        self.expect_exact_files()

    @run_in_sandbox
    def test_damaged_images_are_taken_from_their_copies(self):
        hosts = self.stop_on_hosts()
        for path in get_disk_path(hosts[0]).glob("*.image"):
            path.write_bytes(path.read_bytes()[:-1])
        self.expect_exit(self.resume_on_hosts(hosts), 0)
        self.expect_exact_files()

    @run_in_sandbox
    def test_loss_of_two_disks_is_refused(self):
        hosts = self.stop_on_hosts()
        self.expect_exit(self.resume_on_hosts([hosts[0], *Attempt.create_hosts(1)]), 1,
                         "is missing on all hosts")

    @run_in_sandbox
    def test_shared_output_that_changed_after_stop_is_unverified(self):
        hosts = self.stop_on_hosts()
        (SHARED_DIRECTORY / "work/frame-3/value").write_text("1\n")
        self.expect_exit(self.resume_on_hosts(hosts[1:]), 1,
                         UNVERIFIED_PATTERN + "frame-3/value has changed since the snapshot")

    @run_in_sandbox
    def test_crash_with_shared_outputs_of_several_hosts_is_unverified(self):
        attempt = self.resume_on_hosts(self.crash_on_hosts(4))
        attempt.wait_until(lambda: "have no common order" in attempt.read_log(), "its warning")
        self.assertNotIn(0, attempt.wait_for_exit())

    def crash_with_one_writer(self):
        """Only rank 0, on the first host, changes shared files."""
        self.select_program("write_on_first_rank")
        return self.crash_on_hosts(2, 4)

    @run_in_sandbox
    def test_crash_and_loss_of_a_disk_without_records_is_exact(self):
        hosts = self.crash_with_one_writer()
        shutil.rmtree(get_disk_path(hosts[1]))
        self.expect_exit(self.resume_on_hosts(hosts), 0, "are rolled back")
        self.expect_exact_files()

    @run_in_sandbox
    def test_crash_and_loss_of_the_disk_with_records_is_unverified(self):
        hosts = self.crash_with_one_writer()
        self.expect_exit(self.resume_on_hosts(hosts[1:]), 1,
                         UNVERIFIED_PATTERN + "the disk with its undo journal is absent")

    @run_in_sandbox
    def test_resume_on_hosts_that_had_left_the_job_is_unverified(self):
        self.select_program("create_file_after_snapshot")
        hosts = Attempt.create_hosts(5)
        self.set_holds(4)
        attempt = self.start_job(5, "--spares", "2", existing_hosts=hosts)
        self.write_snapshot(attempt, 4)
        # Rank 0 moves last, because it changes a shared file at each barrier of the hold.
        for index in (2, 1, 0):
            attempt.kill_hosts([index])
            pattern = re.compile(f"evicted node {index}.*all shard copies are complete", re.DOTALL)
            attempt.wait_until(lambda: pattern.search(attempt.read_log()), "the recovery")
        self.run_to_step(attempt, 10)
        attempt.kill_hosts([3, 4])
        self.set_holds()
        self.expect_exit(self.resume_on_hosts([replace_host(host) for host in hosts[:3]]), 1,
                         UNVERIFIED_PATTERN + "may have continued on other hosts")

    def drain_first_hosts(self, attempt, *options):
        """The command runs on the first of the two, which is the coordinator."""
        return subprocess.run(
            [*attempt.request_prefix, "tidemark", "drain", "--run-directory", attempt.run_directory,
             *options, *(host.address for host in attempt.hosts[:2])],
            env=ENVIRONMENT, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)

    def write_snapshot_on_four_hosts(self):
        self.select_program("write_on_first_rank")
        self.set_holds(4)
        attempt = self.start_job(4)
        self.write_snapshot(attempt, 4)
        return attempt

    @run_in_sandbox
    def test_job_resumes_without_its_drained_hosts(self):
        attempt = self.write_snapshot_on_four_hosts()
        result = self.drain_first_hosts(attempt, "--timeout", str(TIMEOUT_SECONDS))
        self.assertEqual(result.returncode, 0, result.stderr + attempt.read_log())
        attempt.kill_hosts()
        self.set_holds()
        hosts = [replace_host(host) for host in attempt.hosts[2:]]
        self.expect_exit(self.resume_on_hosts(hosts), 0)
        self.expect_exact_files()

    @run_in_sandbox
    def test_drained_hosts_stay_while_snapshots_fail(self):
        attempt = self.write_snapshot_on_four_hosts()
        get_disk_path(attempt.hosts[3]).chmod(0o500)
        attempt.wait_until(lambda: "a resume still needs the disks of those nodes"
                           in self.drain_first_hosts(attempt, "--timeout", "1").stderr, "a refusal")
        self.assertEqual([process.poll() for process in attempt.processes], [None] * 4)

    @run_in_sandbox
    def test_resume_replaces_the_copies_of_a_lost_disk(self):
        self.select_program("write_on_first_rank")
        hosts = [*self.stop_on_hosts()[:2], *Attempt.create_hosts(1)]
        self.set_holds(7)
        attempt = self.resume_on_hosts(hosts)
        attempt.wait_until(lambda: "wrote the snapshot" in attempt.read_log(), "a snapshot")
        attempt.kill_hosts()
        self.set_holds()
        self.expect_exit(self.resume_on_hosts([replace_host(hosts[0]), replace_host(hosts[2])]), 0)
        self.expect_exact_files()

    def crash_with_local_outputs(self):
        self.select_program("use_local_file")
        hosts = Attempt.create_hosts(2)
        self.set_holds(4)
        # The next job may start before the kernel has closed this one's sockets.
        attempt = self.start_job(2, "--port", "7560", existing_hosts=hosts)
        self.write_snapshot(attempt, 4)
        self.run_to_step(attempt, 10)
        # The hosts themselves continue, with their boot IDs.
        for signal_name in ("STOP", "KILL"):
            for host in hosts:
                subprocess.run([*host.enter_command, "sh", "-c", f"kill -{signal_name} -1"])
        for process in attempt.processes:
            process.kill()
        self.set_holds()
        return hosts

    @run_in_sandbox
    def test_local_outputs_that_outlast_their_journal_are_unverified(self):
        hosts = self.crash_with_local_outputs()
        shutil.rmtree(get_disk_path(hosts[1]))
        self.expect_exit(self.resume_on_hosts(hosts), 1,
                         UNVERIFIED_PATTERN + "changed /srv/local/output-., and the disk .* absent")

    @run_in_sandbox
    def test_crash_rolls_back_the_outputs_on_each_host(self):
        hosts = self.crash_with_local_outputs()
        self.expect_exit(self.resume_on_hosts(hosts), 0)
        outputs = [path.read_text() for host in hosts
                   for path in Path(f"/proc/{host.init_id}/root/srv/local").glob("output-*")]
        self.assertEqual(outputs, ["".join(f"step {step + 1}\n" for step in range(STEP_COUNT))] * 4)
