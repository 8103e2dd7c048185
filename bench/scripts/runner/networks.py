"""The networks of the benchmark's settings."""

import contextlib
import ipaddress
import json
import os
import secrets
import socket
import subprocess
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from runner.processes import BenchmarkError, Command, run_commands, stop_process_group

SUBNET = ipaddress.ip_network("198.18.0.0/16")
# The queue holds the send buffers of 8 streams, so it drops nothing; see
# journal/measurements/breadth.md.
SHAPING = "root tbf rate 1gbit burst 256kb limit 32mb"
# Debian's default, whatever this host's is. BBR slows the baselines by up to 10%.
CONGESTION_CONTROL = "cubic"
CALIBRATION_PORT = 8999


@dataclass(frozen=True)
class Network:
    addresses: list[str]
    namespaces: list[str]  # Empty on loopback and on a cluster.
    # On a cluster, each machine runs the script and starts only the node with this index.
    local_node_index: int | None = None

    def list_local_nodes(self) -> list[int]:
        if self.local_node_index is None:
            return list(range(len(self.addresses)))
        return [self.local_node_index]

    def has_first_node(self) -> bool:
        """Only node 0 prints results."""
        return 0 in self.list_local_nodes()

    def wrap_command(self, node_index: int, command: Command) -> Command:
        """Returns `command` as it is started on the given node."""
        if not self.namespaces:
            return command
        return ["ip", "netns", "exec", self.namespaces[node_index], *command]


@dataclass(frozen=True)
class Link:
    bytes_per_second: float
    round_trip_seconds: float


def run_configuration(*commands: str) -> None:
    for command in commands:
        subprocess.run(command.split(), check=True)


def enable_device(namespace: str, address: str) -> None:
    run_configuration(
        f"ip -n {namespace} address add {address}/32 dev eth0",
        f"ip -n {namespace} link set eth0 up",
        f"ip -n {namespace} route add {SUBNET} dev eth0 congctl {CONGESTION_CONTROL}",
    )


@contextlib.contextmanager
def create_namespaces(count: int) -> Iterator[Network]:
    """The namespaces have only a loopback device. Needs root."""
    prefix = f"tidemark-{secrets.token_hex(4)}"
    network = Network(
        [str(SUBNET[1 + index]) for index in range(count)],
        [f"{prefix}-{index}" for index in range(count)],
    )
    with contextlib.ExitStack() as stack:
        for namespace in network.namespaces:
            run_configuration(f"ip netns add {namespace}")
            stack.callback(run_configuration, f"ip netns delete {namespace}")
            run_configuration(f"ip -n {namespace} link set lo up")
        yield network


@contextlib.contextmanager
def create_loopback_network(node_count: int, _binary_directory: Path) -> Iterator[Network]:
    """Uses an address derived from the process ID, so that concurrent runs share no port."""
    address = ipaddress.ip_address("127.64.0.0") + os.getpid()
    yield Network([str(address)] * node_count, [])


@contextlib.contextmanager
def create_gigabit_network(node_count: int, _binary_directory: Path) -> Iterator[Network]:
    """Connects one namespace per node to a bridge, shaped in both directions."""
    with create_namespaces(node_count) as network, create_namespaces(1) as switch_network:
        switch = switch_network.namespaces[0]
        run_configuration(f"ip -n {switch} link add name switch0 up type bridge")
        for index, (namespace, address) in enumerate(zip(network.namespaces, network.addresses)):
            port = f"port{index}"
            run_configuration(
                f"ip -n {switch} link add {port} type veth peer name eth0 netns {namespace}",
                f"ip -n {switch} link set {port} master switch0 up",
                f"tc -n {namespace} qdisc add dev eth0 {SHAPING}",
                f"tc -n {switch} qdisc add dev {port} {SHAPING}",
            )
            enable_device(namespace, address)
        yield network


@contextlib.contextmanager
def run_delay_relay(network: Network, binary_directory: Path, delay_us: int) -> Iterator[None]:
    command = [str(binary_directory / "tidemark-delay-relay"), *network.namespaces]
    command += ["--delay-us", str(delay_us), "--first-address", network.addresses[0]]
    with subprocess.Popen(command, stdout=subprocess.PIPE, start_new_session=True) as relay:
        try:
            if not relay.stdout or not relay.stdout.readline():
                raise BenchmarkError(f"tidemark-delay-relay: exit status {relay.wait()}")
            yield
        finally:
            stop_process_group(relay)


@contextlib.contextmanager
def create_millisecond_network(node_count: int, binary_directory: Path) -> Iterator[Network]:
    """Connects one namespace per node through tidemark-delay-relay, with a 1 ms round trip."""
    with create_namespaces(node_count) as network:
        for namespace, address in zip(network.namespaces, network.addresses):
            run_configuration(
                f"ip -n {namespace} tuntap add dev eth0 mode tun",
                f"ip -n {namespace} link set eth0 mtu 60000 txqueuelen 10000",
            )
            enable_device(namespace, address)
        # The kernel and the wake-ups add 100 to 300 us, depending on the machine and its load.
        with run_delay_relay(network, binary_directory, 500):
            link = measure_link(network, binary_directory, CALIBRATION_PORT)
        excess_us = round(link.round_trip_seconds * 1e6) - 1000
        with run_delay_relay(network, binary_directory, max(300, 500 - excess_us // 2)):
            yield network


NETWORK_FACTORIES = {
    "loopback": create_loopback_network,
    "gigabit": create_gigabit_network,
    "millisecond": create_millisecond_network,
}


def measure_link(network: Network, binary_directory: Path, port: int) -> Link:
    """Measures one TCP connection from node 0 to node 1. Other machines of a cluster get zeros."""
    probe = str(binary_directory / "tidemark-link-probe")
    server_address = socket.gethostbyname(network.addresses[1])
    commands = [
        network.wrap_command(index, [probe, role, server_address, str(port)])
        for index, role in enumerate(["client", "server"])
        if index in network.list_local_nodes()
    ]
    output = run_commands(commands, timeout_seconds=60)
    return Link(**json.loads(output)) if network.has_first_node() else Link(0, 0)
