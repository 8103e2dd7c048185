"""Reads the record of one job, and finds the execution of each rank that survived."""
import collections
import glob
import json

Event = collections.namedtuple(
    "Event", "rank pid previous hash start end step operation kind fields"
)
INFINITE_TIME = 1 << 62


def read_events(path, rank):
    events = []
    for line in open(path, errors="replace"):
        words = line.split()
        if line.endswith("\n") and len(words) >= 8:
            events.append(
                Event(
                    rank,
                    int(words[0]),
                    words[1],
                    words[2],
                    *map(int, words[3:7]),
                    words[7],
                    words[8:],
                )
            )
    return events


class Record:
    def __init__(self, directory):
        self.directory = directory
        self.job = json.load(open(directory + "/job.json"))
        self.options = self.job["options"]
        self.is_replayed = not self.options.get("plain") and not self.options.get("restartable")
        self.findings, self.counts = [], collections.Counter()
        self.events = {
            rank: read_events(path, rank)
            for rank in range(self.job["workers"])
            for path in glob.glob(f"{directory}/history/rank-{rank}.log")
        }
        # A replay repeats events later, so only the first execution of an event has its real times.
        self.first, self.lineages = {}, {}
        for rank, events in self.events.items():
            for event in events:
                if event.hash != "0":
                    self.first.setdefault(event.hash, event)
            chained = [event for event in events if event.hash != "0"]
            last = next(
                (event for event in reversed(chained) if event.kind == "done"),
                chained[-1] if chained else None,
            )
            lineage = []
            while last is not None:
                lineage.append(self.first[last.hash])
                last = self.first.get(last.previous)
            self.lineages[rank] = lineage[::-1]
        self.surviving = {event.hash for lineage in self.lineages.values() for event in lineage}
        self.lost_ranks = {
            rank
            for rank, lineage in self.lineages.items()
            if not lineage or lineage[-1].kind != "done"
        }
        self.lost_ranks |= set(range(self.job["workers"])) - set(self.lineages)
        self.is_complete = not self.lost_ranks or (
            self.options.get("plain") and self.job["is_finished"]
        )

    def require(self, promise, condition, message):
        self.counts[promise] += 1
        if not condition:
            self.findings.append(f"{promise}: {message() if callable(message) else message}")

    def overlaps_fault(self, start, end):
        return any(fault["start"] <= end and start <= fault["end"] for fault in self.job["faults"])

    def iterate_commits(self, rank):
        """Yields (events of an interval, its commit event or None, whether that is certain)."""
        lineage, interval = self.lineages[rank], []
        for index, event in enumerate(lineage):
            interval.append(event)
            if event.kind == "commit":
                yield interval, event, index + 1 < len(lineage)
                interval = []
        if rank not in self.lost_ranks:
            yield interval, None, True
