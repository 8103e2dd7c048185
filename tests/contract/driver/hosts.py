"""Emulated hosts. This code runs as the initial process of one job's private namespaces."""

import os
import signal
import stat
import subprocess
import time
import uuid
from pathlib import Path

NOBODY_ID = 65534
SKIPPED_INODE_COUNT = 3000
# The holder of the host's namespaces prints its ID in the outer PID namespace, and reaps orphans.
HOST_SCRIPT = """read -r process_id _ </proc/self/stat
mount -t proc proc /proc
mount --bind "$1/boot_id" /proc/sys/kernel/random/boot_id
mount --bind "$1/var_tmp" /var/tmp
for directory in /tmp /dev/shm /srv/local; do mount -t tmpfs -o mode=1777 tmpfs $directory; done
hostname "$0"
echo $process_id
sleep infinity & wait"""
# It replaces ssh. The arguments end with the host and the remote command.
REMOTE_SHELL_SCRIPT = """#!/bin/bash
exec env -i $(cat /srv/control/login_environment) $(cat "/srv/control/enter.${@: -2:1}") \\
  sh -c "${@: -1}"
"""


def get_user_command(runs_as_root, capabilities="-all"):
    """Returns the prefix of a command that runs as the job's user."""
    return [] if runs_as_root else [
        "setpriv", f"--reuid={NOBODY_ID}", f"--regid={NOBODY_ID}", "--clear-groups",
        f"--inh-caps={capabilities}", f"--ambient-caps={capabilities}"]


def mount_file_systems(prefix, disk_directory):
    """Creates /srv with the installation, the shared file system and the control directory."""
    subprocess.run(["sh", "-ec", """ip link set lo up
        exec 3<"$0" 4<"$1"
        mount -t tmpfs -o mode=755 tmpfs /srv
        cd /srv
        mkdir prefix disk server shared local control control/armed control/held control/passed
        mount --no-canonicalize --bind /proc/self/fd/3 prefix
        mount --no-canonicalize --bind /proc/self/fd/4 disk
        chmod 777 control/*
        bindfs -o attr_timeout=0,entry_timeout=0,negative_timeout=0 server shared
        """, prefix, disk_directory], check=True)
    # A FUSE file whose inode number equals its node ID counts as one without a stable number.
    for _ in range(SKIPPED_INODE_COUNT):
        os.close(os.open("/srv/server", os.O_TMPFILE | os.O_WRONLY))
    Path("/srv/control/ssh").write_text(REMOTE_SHELL_SCRIPT)
    Path("/srv/control/ssh").chmod(0o755)


class Host:
    """Has its own name, boot ID, process IDs and local disks. All hosts share one network."""

    def __init__(self, index, runs_as_root):
        self.index, self.name, self.address = index, f"host{index}", f"127.0.0.{index + 1}"
        directory = Path("/srv/disk", self.name)
        (directory / "var_tmp").mkdir(parents=True)
        (directory / "var_tmp").chmod(0o1777)
        (directory / "boot_id").write_text(f"{uuid.uuid4()}\n")
        self.holder = subprocess.Popen(
            ["unshare", "--mount", "--uts", "--ipc", "--pid", "--fork", "bash", "-ec", HOST_SCRIPT,
             self.name, directory], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        self.init_id = int(self.holder.stdout.readline())
        self.namespace = os.readlink(f"/proc/{self.init_id}/ns/uts")
        self.has_failed = False
        self.enter_command = [
            "nsenter", f"--target={self.init_id}", "--mount", "--uts", "--ipc", "--pid",
            *get_user_command(runs_as_root)]
        Path(f"/srv/control/enter.{self.address}").write_text(" ".join(self.enter_command))

    def build_command(self, directory, arguments):
        return [*self.enter_command, "env", f"--chdir={directory}", *arguments]

    def list_processes(self):
        """Returns the IDs of the host's processes in the outer PID namespace."""
        process_ids = []
        for name in filter(str.isdigit, os.listdir("/proc")):
            try:
                if os.readlink(f"/proc/{name}/ns/uts") == self.namespace:
                    process_ids.append(int(name))
            except OSError:
                continue
        return process_ids

    def signal_process(self, process_id, signal_number):
        """`process_id` belongs to the host's own PID namespace, in which -1 means all."""
        subprocess.run(["nsenter", f"--target={self.init_id}", "--pid", "sh", "-c",
                        f"kill -{int(signal_number)} {process_id}"])

    def read_process_file(self, process_id, name):
        return Path(f"/proc/{self.init_id}/root/proc/{process_id}/{name}").read_text()

    def read_status_field(self, process_id, name):
        return self.read_process_file(process_id, "status").partition(f"\n{name}:")[2].split()[0]

    def is_signal_pending(self, process_id, signal_number):
        return int(self.read_status_field(process_id, "ShdPnd"), 16) >> (signal_number - 1) & 1

    def deliver_signal_to_node(self, worker_id, signal_number):
        """Returns once the nearest `tidemark` above `worker_id` has accepted the signal."""
        node_id = worker_id
        while self.read_process_file(node_id, "comm") != "tidemark\n":
            node_id = int(self.read_status_field(node_id, "PPid"))
        self.signal_process(node_id, signal_number)
        while self.is_signal_pending(node_id, signal_number):
            time.sleep(0.005)

    def terminate_node(self, worker_id):
        """Sends SIGTERM to the parent of `worker_id`, and returns once that worker has it too."""
        self.has_failed = True
        # A stopped process keeps the signal pending.
        self.signal_process(worker_id, signal.SIGSTOP)
        while self.read_status_field(worker_id, "State") != "T":
            time.sleep(0.005)
        self.signal_process(int(self.read_status_field(worker_id, "PPid")), signal.SIGTERM)
        while not self.is_signal_pending(worker_id, signal.SIGTERM):
            time.sleep(0.005)
        self.signal_process(worker_id, signal.SIGCONT)

    def kill_processes(self):
        # One system call kills all, so that none can react to the exit of another.
        self.has_failed = True
        self.signal_process(-1, signal.SIGKILL)

    def pause_processes(self):
        self.has_failed = True
        self.signal_process(-1, signal.SIGSTOP)

    def resume_processes(self):
        self.signal_process(-1, signal.SIGCONT)
        # nsenter stops itself when its child stops.
        for process_id in self.list_processes():
            try:
                if Path(f"/proc/{process_id}/comm").read_text() == "nsenter\n":
                    os.kill(process_id, signal.SIGCONT)
            except OSError:
                continue

    def list_local_paths(self):
        """Returns the mode and the contents of each small regular file, and None for the others."""
        root = Path(f"/proc/{self.init_id}/root")
        return {f"/{path.relative_to(root)}": (path.stat().st_mode & 0o777, path.read_bytes())
                if stat.S_ISREG(path.lstat().st_mode) and path.lstat().st_size < 4096 else None
                for name in ("srv/local", "tmp", "var/tmp")
                for path in sorted((root / name).rglob("*"))}
