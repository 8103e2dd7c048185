"""Crashes of writers whose large and sparse diffs other nodes cache. Rank r starts on node r."""

import json

from jobs import FaultTest, get_workload

ZONE_PAGE_COUNT = 24
COMPARISON_NAMES = ("single writer", "multiple writers", "racing read", "sparse", "reduction",
                    "heap", "lock counter")


class CachedPagesTest(FaultTest):
    def kill_writers(self, options):
        """Kills each writer before the first release of a step, when its diffs are staged."""
        program = [*get_workload(strip_word_count=1000), str(ZONE_PAGE_COUNT)]
        job = self.start_running_job(6, f"--workers 6 --report report.json {options}", program)
        for rank in (1, 4):
            job.stop_at_breakpoint(f"barrier-{rank}")
            job.set_breakpoint(f"release-{rank}")
            job.clear_breakpoint(f"barrier-{rank}")
            job.wait_for_breakpoint(f"release-{rank}")
            job.wait_until_blocked()
            job.kill_nodes(job.find_node(rank))
            job.wait_for_steps()
        checker = self.finish_job(job)
        self.assert_restarted(checker, 1, 4)
        for name in COMPARISON_NAMES:
            self.assertGreater(checker.counts[name], 0, name)
        totals = json.loads((job.path / "report.json").read_text())["totals"]
        self.assertGreater(totals["patched_page_count"], 0)

    def test_discarded_diffs_stay_invisible(self):
        self.kill_writers("")

    def test_discarded_diffs_stay_invisible_with_three_replicas(self):
        self.kill_writers("--replicas 3")
