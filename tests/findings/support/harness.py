"""Starts Tidemark jobs and injects faults. It runs in the private namespaces of a finding."""
import contextlib
import glob
import json
import os
import re
import signal
import subprocess
import sys
import threading
import time

IS_CONTROL = "control" in sys.argv[1:]
START_TIME = time.monotonic()
WORK_DIRECTORY = os.getcwd()
PROGRAM = WORK_DIRECTORY + "/program"


def get_elapsed_time():
    return time.monotonic() - START_TIME


def exit_with_verdict(status, text):
    """`status` is 0 if the promise held, 1 if the bug showed, and 2 if the trigger was not
    reached.
    """
    print(("PASS: ", "BUG: ", "NOT REACHED: ")[status] + text, flush=True)
    # The offset distinguishes a verdict from an exception, for run_case in common.sh.
    os._exit(10 + status)


def require_condition(condition, text):
    if not condition:
        exit_with_verdict(2, text)


def wait_until(predicate, timeout, interval=0.02):
    deadline = time.monotonic() + timeout
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(interval)
    return True


def send_signal(pid, signal_number):
    with contextlib.suppress(ProcessLookupError):
        os.kill(pid, signal_number)


def read_text(path):
    try:
        with open(path, errors="replace") as file:
            return file.read()
    except OSError:
        return ""


def write_text(path, text=""):
    with open(path, "w") as file:
        file.write(text)


def run_shell(command):
    subprocess.run(command, shell=True, check=True)


def list_processes():
    """Returns (pid, parent pid, name) of each live process in the private PID namespace."""
    processes = []
    for path in glob.glob("/proc/[0-9]*/stat"):
        text = read_text(path)
        fields = text[text.rfind(")") + 2:].split()
        if fields and fields[0] != "Z":
            processes.append(
                (int(text.split()[0]), int(fields[1]), text[text.find("(") + 1:text.rfind(")")])
            )
    return processes


def list_descendants(pid):
    processes, pids = list_processes(), [pid]
    for parent_pid in pids:
        pids += [process[0] for process in processes if process[1] == parent_pid]
    return pids[1:]


class Job:
    """One job, with `directory` as its working directory. TMPDIR and HOME are inside it."""

    def __init__(self, name):
        self.directory = f"{WORK_DIRECTORY}/{name}"
        self.lines, self.messages, self.processes, self.threads, self.killed_pids = (
            [],
            [],
            {},
            [],
            set(),
        )
        self.namespace_pids, self.node_commands = [], {}
        os.makedirs(self.directory + "/tmp", 0o700)
        self.environment = dict(os.environ, TMPDIR=self.directory + "/tmp", HOME=self.directory)

    def get_path(self, name):
        return f"{self.directory}/{name}"

    def start_process(self, key, command, environment=None, **options):
        options = {
            "stdin": subprocess.DEVNULL,
            "stdout": subprocess.PIPE,
            "cwd": self.directory,
            **options,
        }
        process = subprocess.Popen(
            [str(word) for word in command],
            stderr=subprocess.PIPE,
            start_new_session=True,
            env=dict(self.environment, **(environment or {})),
            **options,
        )

        def copy_lines(stream, lines):
            for line in stream:
                lines.append(line.decode(errors="replace").rstrip("\n"))

        for stream, lines in ((process.stdout, self.lines), (process.stderr, self.messages)):
            if stream is not None:
                self.threads.append(
                    threading.Thread(target=copy_lines, args=(stream, lines), daemon=True)
                )
                self.threads[-1].start()
        self.processes[key] = process
        return process

    def start_launcher(self, options, command, **process_options):
        return self.start_process(
            "run",
            ["tidemark", "run", "--run-directory", self.get_path("run"), *options, "--", *command],
            **process_options,
        )

    def create_network(self, host_count):
        """Gives each host a network namespace on one bridge, and returns the addresses."""
        bridge = "bridge" + os.urandom(4).hex()
        run_shell(f"ip link add {bridge} type bridge && ip link set {bridge} up")
        for host in range(host_count):
            pid = subprocess.Popen(["unshare", "-n", "sleep", "200"]).pid
            wait_until(
                lambda: os.readlink(f"/proc/{pid}/ns/net") != os.readlink("/proc/self/ns/net"),
                10,
                0.002,
            )
            self.namespace_pids.append(pid)
            run_shell(
                f"ip link add veth{pid} type veth peer name eth0 netns {pid} && ip link set"
                f" veth{pid} master {bridge} up"
            )
            self.run_on_host(
                host,
                (
                    f"ip link set lo up && ip addr add 10.9.0.{host + 1}/24 dev eth0 && ip link set"
                    " eth0 up"
                ),
            )
        return [f"10.9.0.{host + 1}" for host in range(host_count)]

    def run_on_host(self, host, command):
        subprocess.run(
            ["nsenter", "-t", str(self.namespace_pids[host]), "-n", "sh", "-c", command], check=True
        )

    def disconnect_host(self, host):
        run_shell(f"ip link set veth{self.namespace_pids[host]} nomaster")

    def define_nodes(self, hosts, options, command, has_run_directory=True):
        """Prepares one `tidemark node` line per host. '%n' in an option becomes the node index."""
        self.environment["TIDEMARK_SECRET"] = os.urandom(32).hex()
        for node in range(len(hosts)):
            prefix = (
                ["nsenter", "-t", self.namespace_pids[node], "-n"] if self.namespace_pids else []
            )
            run_options = ["--run-directory", self.get_path("run")] if has_run_directory else []
            self.node_commands[node] = [
                *prefix,
                "tidemark",
                "node",
                "--hosts",
                ",".join(hosts),
                "--node-index",
                node,
                *run_options,
                *(str(option).replace("%n", str(node)) for option in options),
                "--",
                *command,
            ]

    def start_node(self, node, **process_options):
        """With several hosts, each has its own HOME and TMPDIR."""
        host_directory = self.get_path(f"host-{node}")
        os.makedirs(host_directory + "/tmp", 0o700, exist_ok=True)
        return self.start_process(
            node,
            self.node_commands[node],
            {"HOME": host_directory, "TMPDIR": host_directory + "/tmp"},
            **process_options,
        )

    def start_nodes(self):
        for node in self.node_commands:
            self.start_node(node)

    def get_node_pid(self, node):
        return (
            self.processes[node].pid
            if node in self.processes
            else int(read_text(self.get_path(f"run/node-{node}.pid")))
        )

    def kill_nodes(self, *nodes):
        """Sends SIGKILL to all processes of the nodes, as in a crash of their machines."""
        node_pids = [self.get_node_pid(node) for node in nodes]
        child_pids = [pid for pid, parent_pid, _ in list_processes() if parent_pid in node_pids]
        self.killed_pids.update(node_pids)
        for pid in [-pid for pid in node_pids] + node_pids + child_pids:
            send_signal(pid, signal.SIGKILL)

    def get_status(self):
        command = [
            "tidemark",
            "status",
            "--json",
            "--timeout",
            "3",
            "--run-directory",
            self.get_path("run"),
        ]
        try:
            return json.loads(
                subprocess.run(command, capture_output=True, env=self.environment).stdout
            )
        except ValueError:
            return {}

    def get_rank_status(self, rank):
        return next(
            (entry for entry in self.get_status().get("ranks", []) if entry["rank"] == rank), {}
        )

    def find_line(self, pattern):
        return next(
            filter(None, (re.search(pattern, line) for line in self.lines + self.messages)), None
        )

    def wait_for_line(self, pattern, timeout=60):
        wait_until(lambda: self.find_line(pattern) or self.has_exited(), timeout, 0.005)
        if not wait_until(lambda: self.find_line(pattern), 1):
            self.print_messages()
            exit_with_verdict(2, f"no output matched {pattern!r} within {timeout} s")
        return self.find_line(pattern)

    def has_exited(self):
        return all(process.poll() is not None for process in self.processes.values())

    def wait_for_exit(self, timeout=60):
        """Returns the highest exit status among the processes that were not killed, or None after
        `timeout`.
        """
        if not wait_until(self.has_exited, timeout):
            return None
        for thread in self.threads:
            thread.join(2)
        return max(
            (
                process.returncode
                for process in self.processes.values()
                if process.pid not in self.killed_pids
            ),
            default=None,
        )

    def stop_job(self):
        for process in self.processes.values():
            if process.poll() is None:
                for pid in [process.pid] + list_descendants(process.pid):
                    send_signal(pid, signal.SIGKILL)
                process.wait()

    def print_messages(self, count=8):
        for line in list(dict.fromkeys(self.messages))[-count:]:
            print("  | " + line.replace(WORK_DIRECTORY, ".")[:420], flush=True)
