"""Reads a machine's cumulative counters of processor time, traffic and disk writes."""

import dataclasses
import time
from pathlib import Path


@dataclasses.dataclass(frozen=True)
class Sample:
    unix_seconds: float
    user_ticks: int
    system_ticks: int
    # Hard and soft interrupts, which are mostly the network stack.
    interrupt_ticks: int
    disk_wait_ticks: int
    steal_ticks: int
    # With the time at a positive nice value, which is the node's idle polling.
    idle_ticks: int
    # TCP and UDP through a tunnel would count twice, so this is the busiest interface.
    sent_kilobytes: int
    written_kilobytes: int
    available_megabytes: int


def read_fields(path: str) -> dict[str, list[str]]:
    """Splits each line of a file in /proc, and indexes it by its first word."""
    rows = (line.replace(":", " ").split() for line in Path(path).read_text().splitlines())
    return {row[0]: row[1:] for row in rows}


def read_sample() -> Sample:
    ticks = map(int, read_fields("/proc/stat")["cpu"][:8])
    user, nice, system, idle, disk_wait, hard, soft, steal = ticks
    interfaces = list(read_fields("/proc/net/dev").items())[2:]
    sent_bytes = max((int(row[8]) for name, row in interfaces if name != "lo"), default=0)
    return Sample(
        unix_seconds=round(time.time(), 3),
        user_ticks=user,
        system_ticks=system,
        interrupt_ticks=hard + soft,
        disk_wait_ticks=disk_wait,
        steal_ticks=steal,
        idle_ticks=idle + nice,
        sent_kilobytes=sent_bytes // 1000,
        written_kilobytes=int(read_fields("/proc/vmstat")["pgpgout"][0]) * 1024 // 1000,
        available_megabytes=int(read_fields("/proc/meminfo")["MemAvailable"][0]) * 1024 // 10**6,
    )
