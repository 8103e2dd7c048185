"""Jobs of the program own_pages, whose pages are replicated by replay."""

import json
from typing import Any

from jobs import Job, get_program
from restart_jobs import RestartJob


class OwnPagesJob(RestartJob):
    """Four nodes have one rank each, and take no periodic checkpoint."""

    def __init__(self, options: str, *features: str) -> None:
        Job.__init__(self, 4, "--workers 4 --restart auto --max-replay-time 600 "
                     f"--report report.json {options}",
                     [get_program("restart_own_pages"), *features])

    def wait_for_unsent_pages(self) -> list[dict[str, Any]]:
        """Waits until every rank has committed without diffs. Returns the ranks' status."""
        self.wait_until(lambda: all(rank["is_replicated_by_replay"]
                                    for rank in self.wait_for_protection()), "omitted diffs")
        return self.wait_for_protection()

    def list_held_processes(self) -> set[int]:
        return {int(path.name.removeprefix("held-")) for path in self.path.glob("held-*")}

    def wait_for_held_process(self, known_process_ids: set[int]) -> int:
        return min(self.wait_until(lambda: self.list_held_processes() - known_process_ids,
                                   "a replay"))

    def wait_for_successor(self, rank: int, old_node: int) -> int:
        """Waits until `rank` is on another node, and its shard is replicated. Returns that node."""
        def find_nodes() -> list[int]:
            ranks = self.read_healthy_status().get("ranks", [])
            return [entry["node"] for entry in ranks
                    if entry["rank"] == rank and entry["node"] != old_node]
        self.wait_for_output(f"evicted node {old_node}")
        return self.wait_until(find_nodes, "the copies of the shards")[0]

    def wait_for_exited_ranks(self) -> None:
        """Only rank 0 of a job with the feature late_exit keeps running."""
        self.wait_until(
            lambda: [rank["activity"] for rank in self.read_ranks()].count("exited") == 3,
            "the exit of three ranks")

    def get_counter(self, name: str) -> int:
        return json.loads((self.path / "report.json").read_text())["totals"][name]
