"""Checks the history of a bulk_ledger job against promises P1 to P5."""
import bisect
import collections
import glob
import json
import os

SEGMENT_COUNT = 16
OWNER_DIED = 1
PREPARED_DIFF_THRESHOLD = 256 << 10


def get_rank(transaction):
    return (transaction >> 48) - 1


def get_sequence(transaction):
    return transaction & 0xFFFFFFFF


def read_records(path):
    with open(path) as file:
        return [json.loads(line) for line in file if line.endswith("}\n")]


def read_process_history(path):
    records = read_records(path)
    if os.path.exists(path + ".liveness"):
        with open(path + ".liveness", "rb") as file:
            records.append(dict(type="liveness", time=int.from_bytes(file.read(), "little")))
    return records


def load_history(job_directory):
    """Returns the record list of each worker process that initialized, and the fault records."""
    processes = [
        read_process_history(path) for path in sorted(glob.glob(job_directory + "/history/*.jsonl"))
    ]
    fault_path = job_directory + "/faults.jsonl"
    return (
        [records for records in processes if records and records[0]["type"] == "start"],
        read_records(fault_path) if os.path.exists(fault_path) else [],
    )


class HistoryChecker:
    """A transaction counts as committed if it was acknowledged or if any process read it."""

    def __init__(self, processes, faults):
        self.processes, self.faults = processes, faults
        self.violations, self.counts = [], collections.Counter()
        self.invocations, self.acknowledgement_times, self.first_reads = {}, {}, {}
        self.version_writers, self.segment_tables, self.arrivals = {}, {}, {}
        self.last_versions = collections.Counter()
        self.acknowledged_versions = collections.defaultdict(list)

    def report_violation(self, promise, message, record):
        self.violations.append((promise, f"{message}: {json.dumps(record)}"))

    def index_records(self):
        for records in self.processes:
            for record in records:
                record["rank"] = records[0]["rank"]
                self.counts[record["type"]] += 1
                self.counts["verified_mib"] += record.get("verified_size", 0) / 2**20
                if record["type"] == "invoke":
                    record["node_pid"] = records[0]["node_pid"]
                    self.counts["bulk_invoke"] += record["written_size"] > PREPARED_DIFF_THRESHOLD
                    if self.invocations.setdefault(record["transaction"], record) is not record:
                        self.report_violation(
                            "restart", "two processes used one transaction ID", record
                        )
                elif record["type"] == "acknowledge":
                    self.acknowledgement_times[record["transaction"]] = record["time"]
                else:
                    for transaction in [
                        record.get("transaction", 0),
                        *record.get("arrivals", []),
                        *record.get("segments", []),
                    ]:
                        if (
                            transaction
                            and record["time"]
                            < self.first_reads.setdefault(transaction, record)["time"]
                        ):
                            self.first_reads[transaction] = record
        self.counts["verified_mib"] = round(self.counts["verified_mib"])

    def check_commit_order(self):
        for transaction, record in self.first_reads.items():
            if (
                transaction not in self.invocations
                or self.invocations[transaction]["time"] > record["time"]
            ):
                self.report_violation(
                    "I1",
                    f"transaction {transaction} was read before its commit was invoked",
                    record,
                )
        committed = (
            self.acknowledgement_times.keys() | self.first_reads.keys()
        ) & self.invocations.keys()
        self.counts["unacknowledged_committed"] = len(committed) - len(self.acknowledgement_times)
        self.counts["unacknowledged_discarded"] = len(self.invocations) - len(committed)
        sequence_writers, segment_masks = {}, {}
        for transaction in sorted(committed):
            record = self.invocations[transaction]
            if (
                sequence_writers.setdefault(
                    (get_rank(transaction), get_sequence(transaction)), transaction
                )
                != transaction
            ):
                self.report_violation(
                    "P1", "a committed sequence number was committed again", record
                )
            if not record["writes"]:
                self.arrivals[record["step"], get_rank(transaction)] = transaction
            for lock, version, segment_mask in record["writes"]:
                segment_masks[lock, version] = segment_mask
                if self.version_writers.setdefault((lock, version), transaction) != transaction:
                    self.report_violation(
                        "P2", f"two commits wrote version {version} of lock {lock}", record
                    )
                if transaction in self.acknowledgement_times:
                    self.acknowledged_versions[lock].append(
                        (self.acknowledgement_times[transaction], version)
                    )
        for (lock, version), transaction in sorted(self.version_writers.items()):
            self.last_versions[lock] = version
            if version > 1 and (lock, version - 1) not in self.version_writers:
                self.report_violation(
                    "P2",
                    f"no commit wrote version {version - 1} of lock {lock}",
                    self.invocations[transaction],
                )
            previous_table = self.segment_tables.get((lock, version - 1), [0] * SEGMENT_COUNT)
            self.segment_tables[lock, version] = [
                transaction if segment_masks[lock, version] >> segment & 1 else writer
                for segment, writer in enumerate(previous_table)
            ]
        for entries in self.acknowledged_versions.values():
            entries.sort()
            for index in range(1, len(entries)):
                entries[index] = (entries[index][0], max(entries[index][1], entries[index - 1][1]))

    def check_start(self, start):
        self.counts["restart"] += start["restart_count"] > 0
        expected_sequence = max(
            (
                get_sequence(transaction)
                for transaction, time in self.acknowledgement_times.items()
                if get_rank(transaction) == start["rank"] and time < start["time"]
            ),
            default=0,
        )
        if get_sequence(start["transaction"]) < expected_sequence:
            self.report_violation(
                "P1",
                f"the restarted rank lacks its acknowledged sequence number {expected_sequence}",
                start,
            )
        if start["step"] != start["barrier_count"]:
            self.report_violation("restart", "barrier_count differs from step", start)

    def check_lock_read(self, record):
        lock, version = record["lock"], record["version"]
        if (
            self.version_writers.get((lock, version), 0) != record["transaction"]
            or self.segment_tables.get((lock, version), [0] * SEGMENT_COUNT) != record["segments"]
        ):
            self.report_violation(
                "I2", "version, transaction and segments are not those of one commit", record
            )
        entries = self.acknowledged_versions[lock]
        index = bisect.bisect(entries, (record["invoke_time"], 0))
        if index and entries[index - 1][1] > version:
            self.report_violation(
                "P1" if record["type"] == "final" else "P2",
                f"acknowledged version {entries[index - 1][1]} is not visible",
                record,
            )
        if record["type"] == "final" and version != self.last_versions[lock]:
            self.report_violation(
                "P1", f"expected final version {self.last_versions[lock]}", record
            )
        if record["status"] == OWNER_DIED and not any(
            fault["time"] < record["time"] for fault in self.faults
        ):
            self.report_violation(
                "owner_died", "TDM_OWNER_DIED was reported before any fault", record
            )

    def check_barrier(self, start, record):
        step = record["step"] - 1
        ranks = [
            rank
            for rank in range(start["worker_count"])
            if not record["has_lost_worker"] or (step, rank) in self.arrivals
        ]
        if record["barrier_count"] != record["step"]:
            self.report_violation("restart", "barrier_count differs from step", record)
        if record["step_sum"] != sum(step * 100 + rank for rank in ranks) or (
            not record["has_lost_worker"]
            and record["transaction_count"] != start["transaction_count"] * start["worker_count"]
        ):
            self.report_violation("reduction", f"wrong sum for ranks {ranks}", record)
        for rank in ranks:
            if record["arrivals"][rank] != self.arrivals.get((step, rank)):
                self.report_violation("P2", f"the arrival of rank {rank} is not visible", record)

    def check_processes(self):
        owner_died_reports, orphaned_acquires, region_addresses = set(), [], {}
        for records in self.processes:
            self.check_start(records[0])
            open_acquires = []
            for record in records:
                if record["type"] == "mismatch":
                    self.report_violation(record["promise"], "the worker read wrong bytes", record)
                elif record["type"] in ("acquire", "final"):
                    self.check_lock_read(record)
                    open_acquires += [record] * (record["type"] == "acquire")
                    if record["status"] == OWNER_DIED:
                        owner_died_reports.add((record["lock"], record["version"]))
                elif record["type"] == "invoke":
                    open_acquires = []
                elif record["type"] == "barrier":
                    self.check_barrier(records[0], record)
                elif (
                    record["type"] == "region"
                    and region_addresses.setdefault(record["first_step"], record["address"])
                    != record["address"]
                ):
                    self.report_violation(
                        "region",
                        f'expected address {region_addresses[record["first_step"]]}',
                        record,
                    )
            orphaned_acquires += open_acquires
        for record in orphaned_acquires:
            if (record["lock"], record["version"] + 1) in self.version_writers:
                self.counts["died_holding_lock"] += 1
                if (record["lock"], record["version"]) not in owner_died_reports:
                    self.report_violation(
                        "owner_died",
                        "TDM_OWNER_DIED was not reported after the death of this holder",
                        record,
                    )

    def check_fencing(self):
        """docs/guide/restartable.md: the previous process of a rank is suspended before the rank
        restarts.
        """
        last_write_times = {}
        for records in sorted(self.processes, key=lambda records: records[0]["restart_count"]):
            start = records[0]
            overlap_ms = (last_write_times.get(start["rank"], 0) - start["init_time"]) / 1e6
            if overlap_ms > 0:
                self.report_violation(
                    "fence",
                    (
                        f"the previous process wrote to a file {overlap_ms:.1f} ms after this one"
                        " entered main()"
                    ),
                    start,
                )
            last_write_times[start["rank"]] = max(record["time"] for record in records)

    def check_unreplicated_intervals(self):
        for fault in self.faults:
            if fault["kind"] != "unreplicated_interval":
                continue
            self.counts["unreplicated_interval"] += 1
            for transaction, time in self.acknowledgement_times.items():
                record = self.invocations[transaction]
                if (
                    record["node_pid"] == fault["node_pid"]
                    and fault["begin"] < record["time"]
                    and time < fault["end"]
                ):
                    self.report_violation(
                        "P5",
                        "the commit was acknowledged while no other node was reachable",
                        record,
                    )


def check_history(processes, faults):
    """Returns a list of (promise, message) and a Counter of what the history covers."""
    checker = HistoryChecker(processes, faults)
    checker.index_records()
    checker.check_commit_order()
    checker.check_processes()
    checker.check_fencing()
    checker.check_unreplicated_intervals()
    return checker.violations, checker.counts
