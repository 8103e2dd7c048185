"""A rank that is cut off keeps running, and shares a file system with its successor."""

from jobs import FaultTest, get_program


class FencingTest(FaultTest):
    def check_fenced_writer(self, inject_fault):
        job = self.start_job(self.create_namespaces(5), "--workers 5 --replicas 3 --restart phases",
                             [get_program("node_test_writer")])
        job.wait_for_output("writer is waiting")
        inject_fault(job)
        job.wait_for_output("successor is waiting")
        job.heal_network()
        # Rank 0 returns to its node, and does not move again while it writes.
        job.wait_for_output("successor is waiting", 2)
        (job.path / "continue").touch()
        self.assertEqual(job.wait_for_exit(), {0}, job.read_output())
        self.assertFalse((job.path / "stale-write").exists(), job.read_output())

    def test_writer_in_minority_stops_before_its_successor_starts(self):
        self.check_fenced_writer(lambda job: job.partition_network([0, 1], [2, 3, 4]))

    def test_writer_behind_rejecting_firewall_stops_before_its_successor_starts(self):
        # A plain `reject` has this effect too, but only within the rate limit of ICMP.
        self.check_fenced_writer(lambda job: job.run_nft(
            0, "table ip faults { chain input { type filter hook input priority 0; "
            "iif lo accept; tcp flags syn reject with tcp reset; drop; }; }"))
