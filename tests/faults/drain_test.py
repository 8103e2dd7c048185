"""`tidemark drain` and --drain-signal.

Each drain moves one rank. Several ranks of this workload could wait for each other's locks, for
which a slow job may refuse the drain.
"""

import signal
import subprocess

from jobs import (LARGE_STRIP_WORD_COUNT, TIMEOUT_SECONDS, FaultTest, get_loopback_hosts,
                  get_program, get_workload, kill_process_group)

DRAINED_STATUS = 128 + signal.SIGTERM


def start_drain(job, *arguments):
    command = [get_program("tidemark"), "drain", "--timeout", str(TIMEOUT_SECONDS), *arguments]
    process = subprocess.Popen(command, env=job.environment, stdout=subprocess.PIPE, text=True,
                               stderr=subprocess.STDOUT, process_group=0)
    job.stack.enter_context(process)
    job.stack.callback(kill_process_group, process)
    return process


class DrainTest(FaultTest):
    def expect_result(self, job, process, status, text):
        job.wait_until(lambda: process.poll() is not None, "the end of the drain")
        output = process.stdout.read()
        self.assertEqual(process.returncode, status, output + job.read_output())
        self.assertIn(text, output)

    def expect_exit(self, job, index):
        status = job.processes.pop(index).wait(TIMEOUT_SECONDS)
        self.assertEqual(status, DRAINED_STATUS, job.read_output())
        self.assertIn(f"node {index} has been drained", job.read_output())

    def finish_after_restarts(self, job, *ranks):
        job.wait_for_steps(2)
        job.request_stop()
        self.assert_restarted(self.check_finished_job(job), *ranks)

    def test_job_survives_a_failure_after_most_etcd_voters_have_been_switched_off(self):
        network = self.create_namespaces(6)
        job = self.start_job(network, "--workers 3 --spares 3")
        job.wait_for_steps(2)
        drain = start_drain(job, *network.addresses[2:5])
        self.expect_result(job, drain, 0, "the job no longer needs nodes 2, 3, 4")
        job.kill_nodes(2, 3, 4)
        job.wait_for_steps(2)
        self.assertNotRegex(job.read_output(), "evicted node [234]")
        job.kill_nodes(0)
        # A drained node exits by itself some seconds after the command.
        for index in (2, 3, 4):
            job.processes.pop(index).wait(TIMEOUT_SECONDS)
        self.finish_after_restarts(job, 0, 2)

    def drain_with_fault(self, failed_index):
        network = get_loopback_hosts(5)
        job = self.start_job(network, "--workers 4 --spares 1",
                             get_workload(strip_word_count=LARGE_STRIP_WORD_COUNT // 4))
        job.wait_for_steps(4)
        drain = start_drain(job, "--run-directory", job.path, network.addresses[1])
        job.wait_for_output("draining node 1")
        job.kill_nodes(failed_index)
        self.expect_result(job, drain, 0, "the job no longer needs node 1")
        if failed_index != 1:
            self.expect_exit(job, 1)
        self.finish_after_restarts(job, 1)

    def test_drain_completes_although_its_node_fails(self):
        self.drain_with_fault(1)

    def test_drain_completes_although_the_target_of_its_rank_fails(self):
        self.drain_with_fault(4)

    def test_signal_drains_a_node_of_a_launcher_until_it_is_restarted(self):
        job = self.start_job(3, "--workers 3 --drain-signal USR2")
        job.wait_for_steps(2)
        # The job may have formed without a node that started late.
        job.wait_until(job.read_ranks, "a healthy job with all nodes")
        join_count = job.read_output().count("node 0 joined")
        job.signal_node(0, signal.SIGUSR2)
        job.wait_for_output("node 0 has been drained")
        self.expect_result(job, start_drain(job, "--node-index", "2"), 1,
                           "the drain of node 2 is refused: the other machines could hold only 1")
        self.expect_result(job, start_drain(job, "elsewhere"), 2, "lacks the host 'elsewhere'")
        self.assertEqual(job.read_output().count("node 0 joined"), join_count)
        job.restart_node(0)
        job.wait_for_output("node 0 joined", join_count + 1)
        self.finish_after_restarts(job, 0)
