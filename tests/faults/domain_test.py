"""Racks of namespace hosts, with the job's own etcd."""

import contextlib
from dataclasses import dataclass
from pathlib import Path

from jobs import FaultTest, get_workload
from runner.networks import Network

RACKS = ((0, 1), (2, 3), (4, 5))
NODE_COUNT = 6
VOTER_COUNT = 5


@dataclass(frozen=True)
class RackNetwork(Network):
    """Puts each host's domain into the value of --hosts."""

    def wrap_command(self, node_index, command):
        entries = [f"{address} domain=rack{index // 2}"
                   for index, address in enumerate(self.addresses)]
        return super().wrap_command(node_index, [
            ",".join(entries) if word == ",".join(self.addresses) else word for word in command])


def count_initial_voters(job):
    """etcd starts without a host that is over 3 s late, whose member then is a learner at first."""
    count = 0
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            command = path.read_bytes()
            count += (f"--data-dir={job.path}/".encode() in command
                      and b"--initial-cluster-state=new" in command)
    return count


class DomainTest(FaultTest):
    def test_job_survives_cut_rack_and_then_another_host(self):
        self.repeat_until_faults_overlap(self.cut_rack_and_kill_host)

    def cut_rack_and_kill_host(self):
        """Returns False, without a fault, unless the job has started with all voters."""
        network = self.create_namespaces(NODE_COUNT)
        job = self.start_running_job(RackNetwork(network.addresses, network.namespaces), "",
                                     get_workload(strip_word_count=10_000))
        job.wait_until(job.read_ranks, "a healthy job with all nodes")
        if count_initial_voters(job) != VOTER_COUNT:
            self.finish_job(job)
            return False
        job.partition_network(RACKS[0], RACKS[1] + RACKS[2])
        for index in RACKS[0]:
            job.wait_for_output(f"evicted node {index}")
        # Commits resume only when all copies are complete, and etcd would survive a failure.
        job.wait_for_steps()
        job.kill_nodes(*RACKS[0], 2)
        job.wait_for_output("evicted node 2")
        self.assert_restarted(self.finish_job(job), 0, 1, 2)
        return True
