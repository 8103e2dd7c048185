"""Simulated hosts for `tidemark node`: one network, PID, UTS and time namespace each.

The caller must run in private PID, network and mount namespaces."""
import glob
import json
import os
import random
import re
import shutil
import signal
import subprocess
import threading
import time

from harness import run_shell, wait_until

TIDEMARK = shutil.which("tidemark")


def list_descendants(pid):
    pids = []
    for path in glob.glob(f"/proc/{pid}/task/*/children"):
        try:
            with open(path) as file:
                children = [int(text) for text in file.read().split()]
        except OSError:
            continue
        for child in children:
            pids += [child] + list_descendants(child)
    return pids


def send_signal(pids, signal_number):
    for pid in pids:
        try:
            os.kill(pid, signal_number)
        except ProcessLookupError:
            pass


def get_address(host):
    return f"10.66.0.{host + 1}"


class Cluster:
    """`node_hosts` has the host index of each node.

    `arguments` follow the host list of each node.
    """

    def __init__(self, directory, node_hosts, arguments, is_echoing=False):
        self.directory, self.node_hosts, self.arguments, self.is_echoing = (
            directory,
            node_hosts,
            arguments,
            is_echoing,
        )
        self.host_count = max(node_hosts) + 1
        self.holders, self.host_pids, self.processes, self.lines, self.dropped_links = (
            {},
            {},
            {},
            [],
            [],
        )
        self.step, self.max_scheduling_delay, self.start_time, self.boot_count = (
            0,
            0,
            time.monotonic(),
            0,
        )
        self.transactions, self.environment = [], {}
        os.makedirs(directory, 0o700, exist_ok=True)
        self.log_file = open(directory + "/job.log", "w", 1)
        with open(os.open(directory + "/secret", os.O_WRONLY | os.O_CREAT, 0o600), "w") as file:
            file.write(os.urandom(32).hex())
        run_shell("ip link add bridge0 type bridge && ip link set bridge0 up")
        threading.Thread(target=self.measure_scheduling_delay, daemon=True).start()
        for host in range(self.host_count):
            self.boot_host(host)

    def write_log(self, text):
        line = f"{time.monotonic() - self.start_time:7.2f} {text}"
        self.log_file.write(line + "\n")
        if self.is_echoing:
            print(line[:300], flush=True)

    def measure_scheduling_delay(self):
        while True:
            begin = time.monotonic()
            time.sleep(0.02)
            delay = time.monotonic() - begin - 0.02
            self.max_scheduling_delay = max(self.max_scheduling_delay, delay)
            if delay > 0.4:
                self.write_log(f"### scheduling delay {delay:.2f} s")

    def get_host_command(self, host):
        return [
            "nsenter",
            "-t",
            str(self.host_pids[host]),
            "-n",
            "-u",
            "-T",
            "-p",
            "-m",
            "env",
            "-C",
            self.directory,
        ]

    def run_on_host(self, host, command, text=None):
        subprocess.run(
            ["nsenter", "-t", str(self.host_pids[host]), "-n", "-u", "sh", "-c", command],
            input=text,
            text=True,
            check=True,
        )

    def boot_host(self, host):
        offset = str(random.randrange(100000))
        holder = subprocess.Popen(
            [
                "unshare",
                "-n",
                "-u",
                "-T",
                "--monotonic",
                offset,
                "--boottime",
                offset,
                "-p",
                "-f",
                "--kill-child",
                "--mount-proc",
                "bash",
                "-c",
                "echo; while :; do sleep 1000 & wait; done",
            ],
            stdout=subprocess.PIPE,
        )
        holder.stdout.readline()
        self.holders[host], self.host_pids[host] = holder, list_descendants(holder.pid)[0]
        self.boot_count += 1
        name = f"veth{self.boot_count}"
        holder.link_name = name
        run_shell(
            f"ip link add {name} type veth peer name eth0 address"
            f" 02:00:00:00:00:{host + 1:02x} netns {self.host_pids[host]} && ip link set"
            f" {name} master bridge0 up"
        )
        self.run_on_host(
            host,
            (
                f"hostname host{host}; ip link set lo up && ip addr add {get_address(host)}/24 dev"
                " eth0 && ip link set eth0 up"
            ),
        )
        # Dynamic entries of all namespaces share one table of 1,024.
        self.run_on_host(
            host,
            "ip -batch -",
            "".join(
                f"neigh replace {get_address(other)} lladdr 02:00:00:00:00:{other + 1:02x} dev eth0"
                " nud permanent\n"
                for other in range(self.host_count)
                if other != host and self.host_count > 8
            ),
        )
        for name in ("tmp", "home"):
            os.makedirs(f"{self.directory}/host{host}/{name}", 0o700, exist_ok=True)

    def power_off_host(self, host, is_erasing_disk=False):
        """The peers get no FIN or RST."""
        self.write_log(f"### power off host {host}")
        holder = self.holders.pop(host)
        run_shell(f"ip link set {holder.link_name} down")
        processes = [
            self.processes.pop(node) for node in self.get_nodes(host) if node in self.processes
        ]
        send_signal([self.host_pids[host]], signal.SIGKILL)
        send_signal([process.pid for process in processes], signal.SIGCONT)
        run_shell(f"ip link del {holder.link_name} 2>/dev/null || true")
        if is_erasing_disk:
            shutil.rmtree(f"{self.directory}/host{host}", ignore_errors=True)

    def get_nodes(self, host):
        return [node for node, node_host in enumerate(self.node_hosts) if node_host == host]

    def get_node_command(self, node, has_run_directory=False):
        """Without a run directory, the restart of a rank that has printed is unverified."""
        return [
            TIDEMARK,
            "node",
            "--hosts",
            ",".join(map(get_address, self.node_hosts)),
            "--node-index",
            str(node),
            "--secret-file",
            self.directory + "/secret",
            *(["--run-directory", self.directory + "/run"] if has_run_directory else []),
            *map(str, self.arguments),
        ]

    def start_node(self, node, command=None):
        host = self.node_hosts[node]
        environment = dict(
            os.environ,
            TMPDIR=f"{self.directory}/host{host}/tmp",
            HOME=f"{self.directory}/host{host}/home",
            **self.environment,
        )
        process = subprocess.Popen(
            self.get_host_command(host)
            + (command or self.get_node_command(node, has_run_directory=True)),
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            errors="replace",
            env=environment,
        )
        self.processes[node] = process

        def copy_output():
            for line in process.stdout:
                line = line.rstrip()
                if line.startswith("STEP "):
                    self.step = max(self.step, int(line.split()[1]))
                elif line.startswith("T "):
                    self.transactions.append(line)
                else:
                    self.lines.append((node, line))
                    self.write_log(f"[{node}] {line}")
            self.write_log(f"[{node}] exit status {process.wait()}")

        threading.Thread(target=copy_output, daemon=True).start()

    def start_nodes(self):
        for node in range(len(self.node_hosts)):
            self.start_node(node)

    def signal_node(self, node, signal_number):
        """Signals the node, its workers and its etcd member."""
        pid = self.processes[node].pid
        send_signal(
            list_descendants(pid) + ([pid] if signal_number == signal.SIGCONT else []),
            signal_number,
        )

    def kill_node(self, node):
        self.write_log(f"### kill node {node}")
        self.signal_node(node, signal.SIGKILL)
        send_signal([self.processes[node].pid], signal.SIGCONT)
        self.processes.pop(node).wait()

    def drop_packets(self, links, statement="drop"):
        """Applies `statement` to the packets of each (source host, destination host) in `links`,
        and to no others.
        """
        self.write_log(f"### {statement} {links}")
        for host in sorted(
            {destination for _, destination in links + self.dropped_links} & set(self.holders)
        ):
            rules = "".join(
                f"ip saddr {get_address(source)} {statement}; "
                for source, destination in links
                if destination == host
            )
            self.run_on_host(
                host,
                "nft -f -",
                "flush ruleset\ntable ip faults { chain input { type filter hook input priority 0;"
                " %s }; }\n" % rules,
            )
        self.dropped_links = links

    def block_etcd_ports(self, host):
        """Drops the incoming packets for the default etcd ports of the first node on `host`."""
        self.run_on_host(
            host,
            "nft -f -",
            "table ip firewall { chain input { type filter hook input priority 0;"
            " iifname eth0 tcp dport 7461-7463 drop; }; }\n",
        )

    def isolate_host(self, host, statement="drop"):
        others = [other for other in range(self.host_count) if other != host]
        self.drop_packets(
            [(host, other) for other in others] + [(other, host) for other in others], statement
        )

    def get_exit_statuses(self):
        return {
            node: process.returncode
            for node, process in self.processes.items()
            if process.poll() is not None
        }

    def wait_for_steps(self, count, timeout):
        expected_step = self.step + count
        wait_until(
            lambda: self.step >= expected_step
            or len(self.get_exit_statuses()) == len(self.processes),
            timeout,
        )
        return self.step >= expected_step

    def wait_for_output(self, pattern, timeout, first_index=0):
        return wait_until(
            lambda: any(re.search(pattern, line) for _, line in self.lines[first_index:]),
            timeout,
            0.005,
        )

    def wait_for_exit(self, timeout):
        return wait_until(lambda: len(self.get_exit_statuses()) == len(self.processes), timeout)

    def get_status(self, node, is_json=True):
        host = self.node_hosts[node]
        command = (
            self.get_host_command(host)
            + [TIDEMARK, "status", "--timeout", "3"]
            + (["--json"] if is_json else [])
        )
        try:
            result = subprocess.run(
                command,
                capture_output=True,
                text=True,
                timeout=20,
                env=dict(os.environ, TMPDIR=f"{self.directory}/host{host}/tmp"),
            )
            return json.loads(result.stdout) if is_json else result.stdout + result.stderr
        except (ValueError, subprocess.TimeoutExpired):
            return {} if is_json else ""
