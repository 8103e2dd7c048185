"""Starts each system once and returns its result line, with counters for each node."""

import argparse
import contextlib
import itertools
import json
import secrets
import tempfile
import time
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from runner.networks import NETWORK_FACTORIES, Link, Network, measure_link
from runner.processes import BenchmarkError, Command, run_commands

Result = dict[str, Any]

BASELINES = ["halo", "partner", "partner-lz4", "periodic"]
MPI_SUFFIX = "-mpi"
SYSTEMS = ["tidemark", *BASELINES, *(name + MPI_SUFFIX for name in BASELINES)]
# Tidemark with tiled arrays. They run only on request, and are named after their flags.
TILED_SYSTEMS = ["tiled", "compact"]
MPIRUN = (
    "mpirun --allow-run-as-root --oversubscribe --bind-to none --mca pml ob1 --mca btl tcp,self"
    " --mca btl_tcp_if_include lo --mca oob_tcp_if_include lo"
).split()


@dataclass(frozen=True)
class Launcher:
    binary_directory: Path
    network: Network
    worker_count: int
    port: int
    timeout_seconds: float
    workload_arguments: list[str] = field(default_factory=list)
    node_options: list[str] = field(default_factory=list)
    job_numbers: Iterator[int] = field(default_factory=itertools.count)

    def measure_link(self) -> Link:
        return measure_link(self.network, self.binary_directory, self._allocate_ports())

    def run_system(self, system: str) -> Result:
        """`system` is in SYSTEMS or TILED_SYSTEMS, or "serial"."""
        if system == "serial":
            return self._run_commands([self._build_command("tidemark-bench", "--serial")])
        if system == "tidemark":
            return self.run_on_tidemark("tidemark-bench")
        if system in TILED_SYSTEMS:
            return self.run_on_tidemark("tidemark-bench", f"--{system}")
        if system.endswith(MPI_SUFFIX):
            return self._run_mpi_baseline(system.removesuffix(MPI_SUFFIX))
        command = self._build_command("tidemark-baseline", "--system", system)
        command += ["--base-port", str(self._allocate_ports())]
        return self._run_commands(
            [self._place_on_node(index, command) for index in self.network.list_local_nodes()]
        )

    def get_node_count(self) -> int:
        return len(self.network.addresses)

    def _allocate_ports(self) -> int:
        """Alternates between two ranges, because another machine may still be ending a job."""
        range_size = self.worker_count + 4 * self.get_node_count()
        return self.port + next(self.job_numbers) % 2 * range_size

    def _build_command(self, program: str, *arguments: str) -> Command:
        return [str(self.binary_directory / program), *self.workload_arguments, *arguments]

    def _place_on_node(self, index: int, command: Command) -> Command:
        placement = ["--hosts", ",".join(self.network.addresses), "--node-index", str(index)]
        placement += ["--workers", str(self.worker_count)]
        return self.network.wrap_command(index, command + placement)

    def _run_commands(self, commands: list[Command]) -> Result:
        launch_time = time.time()
        output = run_commands(commands, self.timeout_seconds)
        times = {"launch_unix_seconds": launch_time, "whole_run_seconds": time.time() - launch_time}
        if not self.network.has_first_node():
            return times
        if not output:
            raise BenchmarkError("node 0 printed no result; rank 0 may have moved to another node")
        return {**json.loads(output.splitlines()[-1]), **times}

    def _run_mpi_baseline(self, system: str) -> Result:
        command = self._build_command("tidemark-baseline-mpi", "--system", system)
        command += ["--nodes", str(self.get_node_count())]
        return self._run_commands([[*MPIRUN, "-n", str(self.worker_count), *command]])

    def run_on_tidemark(self, program: str, *arguments: str) -> Result:
        """Returns the program's result line, with its wall times and the nodes' reports."""
        tidemark = str(self.binary_directory / "tidemark")
        with tempfile.TemporaryDirectory(prefix="tidemark-bench-") as directory:
            if self.network.namespaces or self.network.local_node_index is not None:
                node = [tidemark, "node", "--port", str(self._allocate_ports())]
                if self.network.namespaces:
                    secret_path = Path(directory, "secret")
                    secret_path.touch(0o600)
                    secret_path.write_text(secrets.token_hex(32))
                    node += ["--membership-directory", f"{directory}/membership"]
                    node += ["--secret-file", str(secret_path)]
                launchers = [
                    self._place_on_node(index, node) for index in self.network.list_local_nodes()
                ]
            else:
                launchers = [[tidemark, "run", "--nodes", str(self.get_node_count())]]
                launchers[0] += ["--workers", str(self.worker_count)]
            reports = [Path(directory, f"report-{index}.json") for index in range(len(launchers))]
            result = self._run_commands(
                [
                    [*launcher, *self.node_options, "--report", str(report), "--"]
                    + self._build_command(program, *arguments)
                    for launcher, report in zip(launchers, reports)
                ]
            )
            result["nodes"] = [
                node for report in reports for node in json.loads(report.read_text())["nodes"]
            ]
        return result


@contextlib.contextmanager
def create_launcher(
    options: argparse.Namespace, setting: str, node_count: int, worker_count: int
) -> Iterator[Launcher]:
    """`options` comes from create_parser. The setting's network lives as long as the context."""
    binary_directory = options.build_directory.resolve() / "bin"
    with NETWORK_FACTORIES[setting](node_count, binary_directory) as network:
        yield Launcher(binary_directory, network, worker_count, options.port, options.timeout)
