"""Jobs with automatic restart, and the faults that tests inject into them."""

import contextlib
import os
import re
import signal
import subprocess
import time
from pathlib import Path
from typing import Any, Callable, Sequence

from jobs import Job

JOB_SIZE = 3
WORKER_COUNT = 3
DEFAULT_OPTIONS = "--restart auto --max-replay-time 0.5"


class RestartJob(Job):
    """`program` prints "step N" in every step, and ends once the file "stop" exists."""

    def __init__(self, program: Sequence[str], options: str = DEFAULT_OPTIONS) -> None:
        super().__init__(JOB_SIZE, f"--workers {WORKER_COUNT} {options}", list(program))

    def __enter__(self) -> "RestartJob":
        return self

    def __exit__(self, *_exception: object) -> None:
        self.stack.close()

    def start_process(self, command: list[str]) -> subprocess.Popen[bytes]:
        """A message must not split a line of the standard output."""
        return super().start_process(["sh", "-c", 'exec "$@" >standard-output', "sh", *command])

    def read_standard_output(self) -> str:
        path = self.path / "standard-output"
        return path.read_text() if path.exists() else ""

    def wait_until(self, condition: Callable[[], Any], description: str) -> Any:
        try:
            return super().wait_until(condition, description)
        except AssertionError as error:
            raise AssertionError(f"{str(error).splitlines()[0]}\n{self.read_messages()}") from None

    def read_steps(self) -> list[str]:
        return re.findall(r"^step .*\n", self.read_standard_output(), re.MULTILINE)

    def get_step(self) -> int:
        return len(self.read_steps())

    def wait_for_protection(self) -> list[dict[str, Any]]:
        """Waits until every rank would survive the next fault. Returns the ranks' status."""
        def read_protected_ranks() -> list[dict[str, Any]]:
            ranks = self.read_ranks()
            return ranks if all(rank.get("is_protected") for rank in ranks) else []
        self.wait_for_steps(3)
        return self.wait_until(read_protected_ranks, "the protection of all ranks")

    def kill_rank(self, rank: int) -> None:
        os.kill(self.wait_for_protection()[rank]["process_id"], signal.SIGKILL)

    def crash_node(self, node: int) -> None:
        self.kill_nodes(node)
        self.wait_for_steps(5)
        self.restart_node(node)

    def crash_node_of_rank(self, rank: int) -> None:
        """The node stays down, because a move back to it would be one more restart of `rank`."""
        self.kill_nodes(self.wait_for_protection()[rank]["node"])
        self.wait_for_steps(5)

    def pause_node(self, node: int) -> None:
        """The old process continues after its successor has."""
        self.signal_node(node, signal.SIGSTOP)
        self.wait_for_steps(5)
        self.signal_node(node, signal.SIGCONT)

    def stop_process_when(self, process_id: int, condition: Callable[[], bool]) -> bool:
        """Stops the process at a time when `condition` holds. Returns False after a timeout."""
        deadline = time.monotonic() + 10
        while time.monotonic() < deadline:
            if not condition():
                continue
            os.kill(process_id, signal.SIGSTOP)
            self.wait_until(lambda: read_process_state(process_id) == "T", "a process stops")
            if condition():
                return True
            os.kill(process_id, signal.SIGCONT)
        return False

    def finish_steps(self) -> None:
        self.wait_for_steps(5)
        self.request_stop()
        if self.wait_for_exit() != {0}:
            raise AssertionError(f"the job failed:\n{self.read_messages()}")

    def read_messages(self) -> str:
        output = re.sub(r"^step .*\n", "", self.read_standard_output(), flags=re.MULTILINE)
        return self.read_output() + output


def read_process_state(process_id: int) -> str:
    return Path(f"/proc/{process_id}/stat").read_text().rpartition(") ")[2][0]


def list_open_files(process_id: int) -> list[str]:
    paths = []
    for link in Path(f"/proc/{process_id}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            paths.append(os.readlink(link))
    return paths


def is_saving_image(process_id: int) -> bool:
    return f"/proc/{process_id}/pagemap" in list_open_files(process_id)
