"""The checker accepts a real history, also a truncated one, and rejects doctored copies."""

import copy
import json
import random

from checker import OK, OWNER_DIED, WORKER_LOST, Checker, read_histories
from jobs import FaultTest


def select_events(histories, name, **members):
    return [event for history in histories for event in history
            if event["event"] == name and members.items() <= event.items()]


def get_acquire(histories):
    """An acquire in the middle of a history that has no failure."""
    return next(event for event in select_events(histories, "acquired", lock=0, status=OK)
                if event["cells"][0][0] == 5)


def lose_acknowledged_commit(histories):
    for final in select_events(histories, "final"):
        for journal in final["journals"]:
            (mark, length), = journal[0]
            journal[0] = [[mark, 1], [mark + 1, 1], [mark, length - 2]]


def tear_cells(histories):
    get_acquire(histories)["cells"][2][0] -= 1


def tear_journals(histories):
    for final in select_events(histories, "final"):
        final["journals"][1][0][0][0] += 1


def repeat_version(histories):
    for cell in get_acquire(histories)["cells"]:
        cell[0] -= 1


def overlap_critical_sections(histories):
    for event in select_events(histories, "release", lock=0):
        event["time_us"] += 10**9


def read_discarded_write(histories):
    victim = next(history for history in histories if history[1]["rank"] == 2)
    sequence = select_events([victim], "acquired")[-1]["sequence"]
    select_events(histories, "probe", owner=2)[-1]["latest"] = [sequence, 1]


def read_write_before_release(histories):
    history = next(history for history in histories if history[1]["rank"] == 1)
    select_events([history], "probe", owner=0)[0]["latest"] = [50, 1]


def miss_transitive_write(histories):
    select_events(histories, "probe")[-1]["required"][1] = 0


def miss_write_at_barrier(histories):
    select_events(histories, "passed")[3]["marks"][0] = 0


def pass_barrier_early(histories):
    select_events(histories, "passed")[3]["marks"][-1] = 0


def hide_dead_owner(histories):
    for event in select_events(histories, "acquired", status=OWNER_DIED):
        event["status"] = OK


def invent_dead_owners(histories):
    for event in select_events(histories, "acquired", lock=0):
        event["status"] = OWNER_DIED


def invent_lost_worker(histories):
    select_events(histories, "passed")[3]["status"] = WORKER_LOST


def repeat_update(histories):
    for final in select_events(histories, "final"):
        final["update_counts"][0] -= 1


def resume_at_old_position(histories):
    select_events(histories, "resume")[-1]["sequence"] -= 1


def corrupt_strip(histories):
    select_events(histories, "strip")[5]["wrong_word_count"] = 1


def corrupt_field(histories):
    histories[0].append({"event": "comparison", "time_us": 0, "name": "sparse", "wrong_count": 1})


def succeed_after_fencing(histories):
    histories[0].append({"event": "fenced", "time_us": 0, "statuses": [OK, OK]})


def hang_before_end(histories):
    for history in histories:
        del history[40:]


MUTATIONS = [
    (lose_acknowledged_commit, "lost write"),
    (tear_cells, "partial release"),
    (tear_journals, "partial release"),
    (repeat_version, "mutual exclusion"),
    (overlap_critical_sections, "mutual exclusion"),
    (read_discarded_write, "uncommitted read"),
    (read_write_before_release, "uncommitted read"),
    (miss_transitive_write, "stale read"),
    (miss_write_at_barrier, "barrier"),
    (pass_barrier_early, "worker lost"),
    (hide_dead_owner, "owner died"),
    (invent_dead_owners, "owner died"),
    (invent_lost_worker, "status"),
    (repeat_update, "exactly once"),
    (resume_at_old_position, "exactly once"),
    (corrupt_strip, "strip"),
    (corrupt_field, "sparse"),
    (succeed_after_fencing, "unavailable"),
    (hang_before_end, "termination"),
]


class CheckerTest(FaultTest):
    def setUp(self):
        self.job = self.start_running_job(3, "--workers 3 --restart phases")
        self.job.stop_at_breakpoint("release-2")
        self.job.kill_nodes(2)
        self.finish_job(self.job)
        self.histories = read_histories(self.job.path)

    def test_doctored_histories_are_rejected(self):
        for mutate_histories, expected_promise in MUTATIONS:
            with self.subTest(mutate_histories.__name__):
                histories = copy.deepcopy(self.histories)
                mutate_histories(histories)
                violations = Checker(histories).find_violations()
                self.assertIn(expected_promise, {promise for promise, _ in violations})

    def test_truncated_and_missing_histories_are_accepted(self):
        generator = random.Random(1)
        paths = sorted(self.job.path.glob("history-*"))
        texts = ["".join(json.dumps(event) + "\n" for event in history)
                 for history in self.histories]
        for _ in range(100):
            intact_index = generator.choice([index for index, text in enumerate(texts)
                                             if '"final"' in text])
            for index, (path, text) in enumerate(zip(paths, texts)):
                size = generator.choice([0, generator.randrange(len(text)), len(text)])
                path.write_text(text if index == intact_index else text[:size])
            checker = Checker(read_histories(self.job.path), is_complete=False)
            self.assertEqual(checker.find_violations(), [])
