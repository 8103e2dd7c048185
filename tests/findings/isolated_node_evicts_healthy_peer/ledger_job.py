"""Runs bulk_ledger on hosts that are network namespaces, and drops packets between them."""
import glob
import json
import os
import re
import shutil
import subprocess
import threading
import time

from harness import WORK_DIRECTORY, run_shell, wait_until

TIDEMARK = shutil.which("tidemark")


def get_address(node):
    return f"10.201.0.{node + 1}"


class Job:
    def __init__(self, directory, settings):
        self.directory, self.settings = directory, settings
        self.node_count = settings["nodes"] + settings["spares"]
        shutil.rmtree(directory, ignore_errors=True)
        for name in ("history", "run", "tmp"):
            os.makedirs(f"{directory}/{name}", 0o700)
        # The membership store is on a private tmpfs, so that the disk traffic of other programs
        # cannot delay it.
        run_shell(f"mount -t tmpfs -o mode=700 tmpfs {directory}/tmp")
        os.mkfifo(directory + "/history/events")
        self.event_descriptor = os.open(directory + "/history/events", os.O_RDWR | os.O_NONBLOCK)
        self.fault_file, self.log_file = open(directory + "/faults.jsonl", "w", 1), open(
            directory + "/job.log", "w", 1
        )
        self.processes, self.namespace_pids = {}, []
        self.history_offsets = {}
        self.barrier_count, self.start_time = 0, time.monotonic()
        os.environ.update(TMPDIR=directory + "/tmp", HOME=directory)
        self.create_network()

    def get_elapsed_time(self):
        return time.monotonic() - self.start_time

    def write_log(self, text):
        self.log_file.write(f"{self.get_elapsed_time():7.3f} {text}\n")

    def run_in_namespace(self, node, command, text=None):
        subprocess.run(
            ["nsenter", "-t", str(self.namespace_pids[node]), "-n"] + command,
            input=text,
            text=True,
            check=True,
        )

    def create_network(self):
        run_shell("ip link add bridge0 type bridge && ip link set bridge0 up")
        with open(
            os.open(self.directory + "/secret", os.O_WRONLY | os.O_CREAT, 0o600), "w"
        ) as file:
            file.write(os.urandom(32).hex())
        os.makedirs(self.directory + "/tmp/store", 0o700)
        for node in range(self.node_count):
            pid = subprocess.Popen(["unshare", "-n", "sleep", "3600"]).pid
            wait_until(
                lambda: os.readlink(f"/proc/{pid}/ns/net") != os.readlink("/proc/self/ns/net"),
                10,
                0.002,
            )
            self.namespace_pids.append(pid)
            run_shell(
                f"ip link add veth{node} mtu 9000 type veth peer name eth0 mtu 9000 netns {pid} &&"
                f" ip link set veth{node} master bridge0 up"
            )
            command = (
                f"ip link set lo up && ip addr add {get_address(node)}/24 dev eth0 && ip link set"
                " eth0 up"
            )
            self.run_in_namespace(node, ["sh", "-c", command])
            os.makedirs(f"{self.directory}/tmp/host-{node}", 0o700)
        self.dropped_links = []

    def drop_packets(self, links, statement="drop"):
        """Applies the nftables `statement` to the packets of each (source, destination) pair in
        `links`, and to no others.
        """
        for node in sorted({destination for _, destination in links + self.dropped_links}):
            rules = "".join(
                f"ip saddr {get_address(source)} {statement}; "
                for source, destination in links
                if destination == node
            )
            self.run_in_namespace(
                node,
                ["nft", "-f", "-"],
                "flush ruleset\ntable ip faults { chain input { type filter hook input priority 0;"
                " %s }; }\n" % rules,
            )
        self.dropped_links = links

    def record_fault(self, kind, **details):
        self.fault_file.write(
            json.dumps(dict(kind=kind, time=time.monotonic_ns(), **details)) + "\n"
        )
        self.write_log(f"### {kind} {details}")

    def build_arguments(self):
        settings = self.settings
        arguments = [
            "--workers",
            settings["workers"],
            "--spares",
            settings["spares"],
            "--replicas",
            settings["replicas"],
            "--failure-timeout",
            settings["failure_timeout"],
            "--unavailable-timeout",
            settings["unavailable_timeout"],
            "--run-directory",
            self.directory + "/run",
            "--report",
            self.directory + "/report-%n.json",
        ]
        arguments += ["--membership-directory", self.directory + "/tmp/store"]
        arguments += [
            "--",
            WORK_DIRECTORY + "/bulk_ledger",
            self.directory + "/history",
            *(f"{key}={value}" for key, value in settings["options"].items()),
        ]
        return [str(argument) for argument in arguments]

    def start_process(self, label, command, **environment):
        process = subprocess.Popen(
            command,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            errors="replace",
            env=dict(os.environ, **environment),
        )

        def copy_output():
            for line in process.stdout:
                self.write_log(f"[{label}] {line.rstrip()}")

        threading.Thread(target=copy_output, daemon=True).start()
        return process

    def start_node(self, node):
        hosts = ",".join(get_address(index) for index in range(self.node_count))
        command = [
            "nsenter",
            "-t",
            str(self.namespace_pids[node]),
            "-n",
            TIDEMARK,
            "node",
            "--hosts",
            hosts,
            "--node-index",
            str(node),
            "--secret-file",
            self.directory + "/secret",
        ]
        self.processes[node] = self.start_process(
            node, command + self.build_arguments(), TMPDIR=f"{self.directory}/tmp/host-{node}"
        )

    def start_job(self):
        self.write_log(f"### {json.dumps(self.settings)}")
        for node in range(self.node_count):
            self.start_node(node)

    def get_exit_statuses(self):
        return sorted(
            {
                process.returncode
                for process in self.processes.values()
                if process.poll() is not None
            }
        )

    def has_ended(self):
        return bool(self.get_exit_statuses())

    def has_exited(self):
        return all(process.poll() is not None for process in self.processes.values())

    def read_barrier_count(self):
        for path in glob.glob(self.directory + "/history/*.jsonl"):
            offset = self.history_offsets.get(path, 0)
            if os.path.getsize(path) == offset:
                continue
            with open(path) as file:
                file.seek(offset)
                text = file.read()
            text = text[: text.rfind("\n") + 1]
            self.history_offsets[path] = offset + len(text)
            self.barrier_count = max(
                [self.barrier_count, *map(int, re.findall(r'"barrier_count":(\d+)', text))]
            )
        return self.barrier_count

    def wait_for_barriers(self, count, timeout):
        expected_count = self.read_barrier_count() + count
        return wait_until(
            lambda: self.has_ended() or self.read_barrier_count() >= expected_count, timeout
        )
