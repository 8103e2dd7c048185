"""Racks of namespace hosts, with the job's own etcd."""

from dataclasses import dataclass

from jobs import FaultTest, get_workload
from runner.networks import Network

RACKS = ((0, 1), (2, 3), (4, 5))
NODE_COUNT = 6


@dataclass(frozen=True)
class RackNetwork(Network):
    """Puts each host's domain into the value of --hosts."""

    def wrap_command(self, node_index, command):
        entries = [f"{address} domain=rack{index // 2}"
                   for index, address in enumerate(self.addresses)]
        return super().wrap_command(node_index, [
            ",".join(entries) if word == ",".join(self.addresses) else word for word in command])


class DomainTest(FaultTest):
    def test_job_survives_cut_rack_and_then_another_host(self):
        network = self.create_namespaces(NODE_COUNT)
        job = self.start_running_job(RackNetwork(network.addresses, network.namespaces), "",
                                     get_workload(strip_word_count=10_000))
        job.partition_network(RACKS[0], RACKS[1] + RACKS[2])
        for index in RACKS[0]:
            job.wait_for_output(f"evicted node {index}")
        # Commits resume only when all copies are complete, and etcd would survive a failure.
        job.wait_for_steps()
        job.kill_nodes(*RACKS[0], 2)
        job.wait_for_output("evicted node 2")
        self.assert_restarted(self.finish_job(job), 0, 1, 2)
