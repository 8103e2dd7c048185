"""The rollback restores each file of the job, under any name and with its attributes."""

import os
import re
import shutil
import struct
import subprocess
from pathlib import Path

from sandbox import (SHARED_DIRECTORY, SNAPSHOT_DIRECTORY, Attempt, ResumeTestCase, hosts,
                     run_in_sandbox)

WORK_DIRECTORY = SHARED_DIRECTORY / "work"
OTHER_GROUP_ID = 4242
ACL_NAME = "system.posix_acl_access"
# The kernel's encoding of user::rw-, user:4243:r--, group::---, mask::r-- and other::---.
ACL = struct.pack("<I", 2) + b"".join(
    struct.pack("<HHi", *entry)
    for entry in ((1, 6, -1), (2, 4, 4243), (4, 0, -1), (16, 4, -1), (32, 0, -1)))


class RestoredFilesTest(ResumeTestCase):
    def resume_on_own_disk(self, function_name, change_directory=lambda directory: None):
        """Unlike the shared file system, that disk reuses inode numbers. Returns its /var/tmp."""
        self.select_program(function_name)
        self.options = ["--replicas", "1"]
        host, = Attempt.create_hosts(1)
        directory = Path("/srv/disk", host.name, "var_tmp")
        self.set_holds(4)
        attempt = self.start_job(1, existing_hosts=[host])
        self.write_snapshot(attempt, 4)
        self.run_to_step(attempt, 7)
        change_directory(directory)
        self.run_to_step(attempt, 10)
        # The host's own processes are those of root.
        subprocess.run([*host.enter_command, "sh", "-c", "kill -KILL -1"])
        attempt.wait_for_exit()
        self.set_holds()
        self.expect_exit(self.resume_job(1, existing_hosts=[host]), 0, "the files are rolled back")
        return directory

    @run_in_sandbox
    def test_directory_that_reuses_an_inode(self):
        directory = self.resume_on_own_disk("reuse_directory_inode")
        for step in range(6, 13):
            self.assertEqual((directory / f"frame-{step}/value").read_text(), f"step {step}\n")

    @run_in_sandbox
    def test_removed_input_that_reuses_the_inode_of_an_output(self):
        def replace_result(directory):
            (directory / "result").unlink()
            (directory / "input").write_text("input\n")
            shutil.chown(directory / "input", hosts.NOBODY_ID)
        self.resume_on_own_disk("consume_input", replace_result)
        self.assertEqual((WORK_DIRECTORY / "output").read_text(), "input\n")

    @run_in_sandbox
    def test_write_through_removed_name(self):
        self.select_program("write_through_removed_name")
        self.crash_job(4)
        self.expect_exit(self.resume_job(2), 0, "the files are rolled back")
        self.expect_exact_files()

    @run_in_sandbox
    def test_removed_sparse_file_keeps_its_holes_group_and_acl(self):
        self.select_program("remove_older_file")
        for name in ("work", "reference"):
            path = Path("/srv/server", name, "older")
            with open(path, "wb") as file:
                file.write(b"header\n")
                file.truncate(32 << 20)
            os.chown(path, hosts.NOBODY_ID, hosts.NOBODY_ID)
            os.setxattr(path, ACL_NAME, ACL)
        # A new file inherits this group instead.
        os.chown("/srv/server/work", -1, OTHER_GROUP_ID)
        os.chmod("/srv/server/work", 0o2755)
        self.crash_job(4)
        self.assertLess(sum(path.stat().st_size
                            for path in SNAPSHOT_DIRECTORY.glob("undo/*/*.record")), 8 << 20)
        self.set_holds(4)
        attempt = self.resume_job(2)
        attempt.wait_for_hold(4)
        path = Path("/srv/server/work/older")
        self.assertEqual((path.stat().st_gid, path.stat().st_mode & 0o777),
                         (hosts.NOBODY_ID, 0o640))
        self.assertEqual(os.getxattr(path, ACL_NAME), ACL)
        self.assertLess(path.stat().st_blocks * 512, 16 << 20)
        self.set_holds()
        self.expect_exit(attempt, 0)
        self.expect_exact_files()

    def evict_all_nodes(self, attempt):
        """Each node joins the job again, and has then missed some of its epochs."""
        for index, host in enumerate(attempt.hosts):
            for change_host, message in ((host.pause_processes, f"evicted node {index}"),
                                         (host.resume_processes, f"node {index} joined")):
                offset = len(attempt.read_log())
                change_host()
                attempt.wait_until(
                    lambda: re.search(f"{message}(?s:.*)all shard copies are complete",
                                      attempt.read_log()[offset:]), message)
            host.has_failed = False

    @run_in_sandbox
    def test_late_nodes_write_no_records_without_snapshot(self):
        self.set_holds(4)
        attempt = self.start_job(3)
        attempt.wait_for_hold(4)
        self.evict_all_nodes(attempt)
        self.run_to_step(attempt, 7)
        self.assertEqual(list(SNAPSHOT_DIRECTORY.glob("undo/*/*.record")), [])
        self.write_snapshot(attempt, 7)
        self.evict_all_nodes(attempt)
        self.run_to_step(attempt, 10)
        attempt.kill_hosts()
        self.set_holds()
        self.expect_exit(self.resume_job(2), 0, "the files are rolled back")
        self.expect_exact_files()
