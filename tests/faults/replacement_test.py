"""Several failures, spares, and too few replicas."""

import os
import signal
import time

from checker import UNAVAILABLE
from etcd_servers import DelayingProxy, run_etcd
from jobs import (LARGE_STRIP_WORD_COUNT, FaultTest, create_generator, get_time_us, get_workload,
                  kill_process_group)


class ReplacementTest(FaultTest):
    def test_every_machine_is_replaced_in_turn(self):
        job = self.start_running_job(4, "--workers 8")
        for fault_index in range(8):
            job.kill_nodes(fault_index % 4)
            job.wait_for_steps()
            job.restart_node(fault_index % 4)
            job.wait_for_output("joined", fault_index + 1)
            job.wait_for_steps()
        self.assert_restarted(self.finish_job(job), *range(8))

    def test_job_shrinks_to_two_machines(self):
        job = self.start_running_job(5, "--workers 10")
        for node in (0, 1, 2):
            job.kill_nodes(node)
            job.wait_for_steps(3)
        self.assert_restarted(self.finish_job(job), *range(6))

    def test_spares_take_over(self):
        job = self.start_running_job(3, "--workers 6 --spares 2")
        for fault_count, node in enumerate((1, 0), 1):
            job.kill_nodes(node)
            job.wait_for_output("moving ranks", fault_count)
            job.wait_for_output("all shard copies are complete", 2 * fault_count)
            job.wait_for_steps(30)
        self.assertEqual({job.find_node(rank) for rank in range(6)}, {2, 3, 4})
        self.finish_job(job)

    def test_three_replicas_survive_two_simultaneous_kills(self):
        for nodes in ((0, 1), (1, 3), (4, 0)):
            job = self.start_running_job(5, "--workers 10 --replicas 3")
            job.kill_nodes(*nodes)
            self.assert_restarted(self.finish_job(job), *(2 * node for node in nodes))

    def start_large_job(self, options):
        job = self.start_job(5, f"--workers 5 {options}",
                             get_workload(strip_word_count=LARGE_STRIP_WORD_COUNT))
        job.wait_for_steps(4)
        return job

    def kill_during_recovery(self, options, second_node):
        job = self.start_large_job(options)
        job.kill_nodes(1)
        job.wait_for_output("evicted node 1")
        job.kill_nodes(second_node)
        return job

    def survive_kill_during_recovery(self, options, second_node, restarted_ranks):
        job = self.kill_during_recovery(options, second_node)
        self.assert_restarted(self.finish_job(job), *restarted_ranks)
        return job.was_copy_interrupted("evicted node 1")

    def test_three_replicas_survive_second_kill_during_recovery(self):
        for second_node in (0, 2):
            self.repeat_until_faults_overlap(self.survive_kill_during_recovery, "--replicas 3",
                                             second_node, [1, second_node])

    def test_kill_of_spare_during_recovery(self):
        self.repeat_until_faults_overlap(self.survive_kill_during_recovery, "--spares 1", 5, [1])

    def test_second_kill_before_ranks_move_to_spare(self):
        job = self.start_running_job(3, "--workers 6 --spares 2")
        job.kill_nodes(1)
        job.wait_for_output("all shard copies are complete")
        job.kill_nodes(0)
        job.wait_until(lambda: {job.find_node(rank) for rank in range(6)} == {2, 3, 4},
                       "the ranks run on nodes 2, 3 and 4")
        self.assert_restarted(self.finish_job(job), *range(4))

    def kill_while_rank_moves(self, is_spare_killed):
        job = self.start_large_job("--spares 1")
        job.kill_nodes(1)
        job.wait_for_output("all shard copies are complete")
        # The first barrier can complete with an arrival from before the kill.
        job.wait_for_steps(2)
        second_node = 5 if is_spare_killed else job.find_node(1)
        job.wait_for_output("moving ranks")
        job.kill_nodes(second_node)
        job.wait_for_output(f"evicted node {second_node}")
        self.assert_restarted(self.finish_job(job), 1)
        return job.was_copy_interrupted("moving ranks")

    def test_kill_of_source_or_spare_while_rank_moves(self):
        for is_spare_killed in (False, True):
            self.repeat_until_faults_overlap(self.kill_while_rank_moves, is_spare_killed)

    def survive_or_report_kill_during_recovery(self, second_node):
        job = self.kill_during_recovery("", second_node)
        job.request_stop()
        statuses = job.wait_for_exit()
        is_aborted = "every copy of" in job.read_output()
        if is_aborted:
            self.assertEqual(statuses, {1}, job.read_output())
            self.check_history(job, is_aborted)
        else:
            self.check_finished_job(job)
        return job.was_copy_interrupted("evicted node 1")

    def test_second_kill_during_recovery_gives_right_result_or_error(self):
        for node in (0, 2, 3, 4):
            self.repeat_until_faults_overlap(self.survive_or_report_kill_during_recovery, node)

    def test_kill_of_restarted_rank_before_it_initializes(self):
        job = self.start_running_job(4, "--workers 4 --restart phases")
        job.set_breakpoint("init")
        job.kill_nodes(1)
        job.wait_for_breakpoint("init")
        # The rank starts during the copy, and two replicas survive only one failure at a time.
        job.wait_for_output("all shard copies are complete")
        os.killpg(job.get_latest_launch()["node_process_id"], signal.SIGKILL)
        job.wait_for_output("was killed by signal", 2)
        self.assert_restarted(self.finish_job(job), 1)

    def kill_node_of_starting_rank(self):
        job = self.start_large_job("--replicas 3 --restart phases")
        job.set_breakpoint("init", 0)
        job.kill_nodes(1)
        job.wait_for_output("was killed by signal", 2)
        self.assert_restarted(self.finish_job(job), 1)
        return job.was_copy_interrupted("evicted node 1")

    def test_three_replicas_survive_kill_of_starting_ranks_node_during_copy(self):
        self.repeat_until_faults_overlap(self.kill_node_of_starting_rank)

    def kill_starting_worker(self):
        job = self.start_large_job("--restart phases")
        job.set_breakpoint("init")
        job.kill_nodes(1)
        job.wait_for_breakpoint("init")
        os.kill(job.get_latest_launch()["process_id"], signal.SIGKILL)
        self.assert_restarted(self.finish_job(job), 1)
        return job.was_copy_interrupted("evicted node 1")

    def test_kill_of_starting_worker_during_copy(self):
        self.repeat_until_faults_overlap(self.kill_starting_worker)

    def test_restarts_without_progress_are_limited(self):
        job = self.start_running_job(3, "--workers 3 --restart phases")
        job.stop_at_breakpoint("release-1")
        breakpoint_path = job.path / "map-1.breakpoint"
        while not job.has_ended():
            job.set_breakpoint("map-1")
            job.kill_worker(1)
            job.wait_until(lambda: not breakpoint_path.exists() or job.has_ended(), "a restart")
        self.assertNotIn(0, job.wait_for_exit())
        self.assertRegex(job.read_output(), r"rank 1 failed \d+ times without")
        self.check_history(job, is_aborted=True)

    def test_random_faults_with_three_replicas(self):
        generator = create_generator()
        job = self.start_running_job(6, "--workers 9 --spares 2 --replicas 3 --failure-timeout 1")
        for _ in range(6):
            # The second fault falls at a random time in the recovery from the first.
            nodes = generator.sample(range(8), 2)
            signals = generator.choices([signal.SIGKILL, signal.SIGSTOP], k=2)
            for node, signal_number in zip(nodes, signals):
                job.signal_node(node, signal_number)
                time.sleep(generator.choice([0, 0, 1]) + generator.expovariate(30))
            job.wait_for_steps(3)
            for node, signal_number in zip(nodes, signals):
                if signal_number == signal.SIGKILL:
                    job.restart_node(node)
                else:
                    job.signal_node(node, signal.SIGCONT)
            job.wait_until(lambda: job.count_missing_nodes() == 0, "all nodes have joined")
            job.wait_for_steps(3)
        self.finish_job(job)

    def test_loss_of_every_copy_stops_job(self):
        job = self.start_running_job(4, "--workers 8")
        job.kill_nodes(0, 1, 2)
        self.assertEqual(job.wait_for_exit(), {1}, job.read_output())
        self.assertRegex(job.read_output(), "every copy of .* was lost")
        self.assertIsNone(self.check_history(job, is_aborted=True).final)

    def test_loss_of_every_copy_stops_node_that_waits_to_join(self):
        proxy = self.enterContext(DelayingProxy(self.enterContext(run_etcd())[1]))
        job = self.start_running_job(2, f"--workers 2 --etcd-endpoints {proxy.endpoint}")
        job.signal_node(1, signal.SIGSTOP)
        job.wait_for_output("evicted node 1")
        proxy.delay_swaps()
        job.signal_node(1, signal.SIGCONT)
        job.wait_until(lambda: proxy.delayed_swaps, "a swap that would admit node 1")
        job.kill_nodes(0)
        self.assertEqual(job.wait_for_exit(), {1}, job.read_output())
        self.assertRegex(job.read_output(), "every copy of .* lost while node 1 was waiting")

    def test_loss_of_every_copy_stops_evicted_node_when_it_resumes(self):
        job = self.start_running_job(2, "--workers 2")
        job.signal_node(1, signal.SIGSTOP)
        job.wait_for_output("evicted node 1")
        job.kill_nodes(0)
        job.signal_node(1, signal.SIGCONT)
        self.assertEqual(job.wait_for_exit(), {1}, job.read_output())
        self.assertRegex(job.read_output(), "every copy of .* was lost")

    def test_restart_of_every_node_is_no_cold_start(self):
        job = self.start_running_job(3, "--workers 6 --spares 1")
        job.signal_node(3, signal.SIGSTOP)
        job.kill_nodes(0, 1, 2)
        for node in range(3):
            job.restart_node(node)
        job.signal_node(3, signal.SIGCONT)
        self.assertEqual(job.wait_for_exit(), {1}, job.read_output())
        self.assertRegex(job.read_output(), "every copy of .* was lost")
        self.assertEqual(len(self.check_history(job, is_aborted=True).processes), 6)

    def test_job_waits_for_replica_and_resumes(self):
        job = self.start_running_job(2, "--workers 4")
        job.stop_at_breakpoint("release-2")
        job.kill_nodes(0)
        start_us = get_time_us()
        job.clear_breakpoint("release-2")
        job.wait_for_output("is waiting: too few replicas")
        end_us = get_time_us()
        job.restart_node(0)
        self.assert_no_success_between(self.finish_job(job).processes, start_us, end_us)

    def test_release_and_barrier_fail_after_unavailable_timeout(self):
        self.check_unavailable_timeout("acquire-0", ["release-0"])

    def test_release_and_acquire_fail_after_unavailable_timeout(self):
        self.check_unavailable_timeout("barrier-0", ["release-0", "acquire-1"])

    def check_unavailable_timeout(self, first_breakpoint, breakpoints):
        """Kills node 1 while ranks 0 and 1 are at a call, since a page fault has no status."""
        job = self.start_running_job(2, "--workers 4 --unavailable-timeout 3")
        job.stop_at_breakpoint(first_breakpoint)
        job.wait_for_arrival(1, stopped_rank=0)
        for name in breakpoints:
            job.set_breakpoint(name)
        job.clear_breakpoint(first_breakpoint)
        for name in breakpoints:
            job.wait_for_breakpoint(name)
        job.kill_nodes(1)
        start_us = get_time_us()
        for name in breakpoints:
            job.clear_breakpoint(name)
        self.assertEqual(job.wait_for_exit(), {1}, job.read_output())
        self.assertRegex(job.read_output(), "--unavailable-timeout.*too few replicas")
        checker = self.check_history(job, is_aborted=True)
        self.assert_no_success_between(checker.processes, start_us, get_time_us())
        fenced = {process.rank: event["statuses"] for process, event
                  in checker.get_events("fenced") if process.restart_count == 0}
        self.assertEqual(fenced, {rank: [UNAVAILABLE] * 2 for rank in (0, 1)})

    def test_worker_is_killed_if_unavailable_timeout_is_not_recorded(self):
        """Node 0 reaches neither node 1 nor the store, so node 1 may have evicted it."""
        etcd, endpoint = self.enterContext(run_etcd())
        job = self.start_running_job(
            2, f"--workers 4 --unavailable-timeout 3 --etcd-endpoints {endpoint}")
        job.stop_at_breakpoint("release-0")
        kill_process_group(etcd)
        job.signal_node(1, signal.SIGSTOP)
        job.clear_breakpoint("release-0")
        job.wait_for_output(r"unavailable for 3 s")
        job.kill_nodes(1)
        self.assertEqual(job.wait_for_exit(), {1}, job.read_output())
        checker = self.check_history(job, is_aborted=True)
        self.assertEqual(list(checker.get_events("fenced")), [], job.read_output())
        self.assertRegex(job.read_output(), "node 0 kills its workers .* could not record")
