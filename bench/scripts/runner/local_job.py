"""A flood benchmark on loopback whose nodes a script stops, kills and starts while it runs."""

import os
import secrets
import subprocess
import tempfile
import threading
import time
from pathlib import Path

from runner.processes import BenchmarkError, stop_process_group

EVENT_TIMEOUT_SECONDS = 120
# More than any measurement takes: the job is ended from outside.
STEP_COUNT = 1_000_000


class LocalJob:
    def __init__(self, binary_directory: Path, port: int, node_count: int, options: str,
                 arguments: str, step_count: int = STEP_COUNT) -> None:
        """`options` are those of `tidemark node`, and `arguments` those of tidemark-bench."""
        hosts = ",".join(["127.0.0.1"] * node_count)
        self._node_command = [str(binary_directory / "tidemark"), "node", *options.split()]
        self._node_command += f"--hosts {hosts} --port {port} --membership-directory store".split()
        self._node_command += ["--job-id", "benchmark", "--run-directory", "run"]
        self._program = [str(binary_directory / "tidemark-bench"), *arguments.split()]
        self._program += ["--steps", str(step_count), "--progress", "1"]
        self._environment = {**os.environ, "TIDEMARK_SECRET": secrets.token_hex(16)}
        self._directory = tempfile.TemporaryDirectory()
        read_end, self._write_end = os.pipe()
        self._nodes: dict[int, subprocess.Popen[bytes]] = {}
        self._condition = threading.Condition()
        self._step = 0
        self._next_message_index = 0
        self.messages: list[str] = []
        threading.Thread(target=self._read_output, args=[read_end], daemon=True).start()

    def close(self) -> None:
        for node in self._nodes.values():
            stop_process_group(node)
        os.close(self._write_end)
        self._directory.cleanup()

    def start_node(self, index: int, arguments: str = "") -> None:
        """Replaces an earlier process of this node, which must have been killed."""
        if index in self._nodes:
            self._nodes[index].wait()
        self._nodes[index] = subprocess.Popen(
            [*self._node_command, "--node-index", str(index), "--", *self._program,
             *arguments.split()],
            cwd=self._directory.name,
            env=self._environment,
            stdout=self._write_end,
            stderr=self._write_end,
            start_new_session=True,
        )

    def has_succeeded(self) -> bool:
        """Raises BenchmarkError if a node has exited with an error."""
        statuses = [node.poll() or 0 for node in self._nodes.values()]
        if max(statuses) > 0:
            raise BenchmarkError(f"exit statuses {statuses}:\n{''.join(self.messages[-20:])}")
        return any(node.returncode == 0 for node in self._nodes.values())

    def get_process_id(self, index: int) -> int:
        return self._nodes[index].pid

    def list_worker_ids(self, index: int) -> list[int]:
        paths = Path(f"/proc/{self.get_process_id(index)}/task").glob("*/children")
        return [int(word) for path in paths for word in path.read_text().split()]

    def signal_node(self, index: int, signal_number: int) -> None:
        os.killpg(self.get_process_id(index), signal_number)

    def wait_for_message(self, text: str) -> str:
        """Returns the first such message after the one that the previous call found."""

        def consume_messages() -> bool:
            while self._next_message_index < len(self.messages):
                self._next_message_index += 1
                if text in self.messages[self._next_message_index - 1]:
                    return True
            return False

        with self._condition:
            if not self._condition.wait_for(consume_messages, EVENT_TIMEOUT_SECONDS):
                raise BenchmarkError(f"no message has '{text}':\n{''.join(self.messages[-20:])}")
            return self.messages[self._next_message_index - 1]

    def wait_for_steps(self, count: int) -> None:
        with self._condition:
            end = self._step + count
            if not self._condition.wait_for(lambda: self._step >= end, EVENT_TIMEOUT_SECONDS):
                raise BenchmarkError(f"step {end} was not reached:\n{''.join(self.messages[-20:])}")

    def measure_steps_per_second(self, seconds: float) -> float:
        first_step, start = self._step, time.monotonic()
        time.sleep(seconds)
        return (self._step - first_step) / (time.monotonic() - start)

    def _read_output(self, descriptor: int) -> None:
        with open(descriptor) as output:
            for line in output:
                with self._condition:
                    if line.startswith("step "):
                        self._step = int(line.split()[1])
                    else:
                        self.messages.append(line)
                    self._condition.notify_all()
