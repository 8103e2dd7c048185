"""Pauses, partitions and failures of the membership store: the failed node stays alive."""

import os
import signal
import subprocess
import time

from etcd_servers import DelayingProxy, read_keys, run_etcd
from jobs import LARGE_STRIP_WORD_COUNT, FaultTest, get_loopback_hosts, get_time_us, get_workload

SMALL_WORKLOAD_WORD_COUNT = 10_000


class IsolationTest(FaultTest):
    def test_pause_past_timeout_and_wake_up(self):
        job = self.start_running_job(4, "--workers 8")
        for fault_index, name in enumerate(("release-0", "barrier-5", "second-release-7")):
            job.stop_at_breakpoint(name)
            node = job.find_node(int(name[-1]))
            job.signal_node(node, signal.SIGSTOP)
            # The worker commits as soon as it wakes, long after its lock was freed.
            job.clear_breakpoint(name)
            job.wait_for_steps()
            job.signal_node(node, signal.SIGCONT)
            job.wait_for_output("joined", fault_index + 1)
            job.wait_for_steps()
        self.assert_restarted(self.finish_job(job), 0, 5, 7)

    def wake_up_during_recovery(self):
        job = self.start_job(4, "--workers 8",
                             get_workload(strip_word_count=LARGE_STRIP_WORD_COUNT))
        job.wait_for_steps(4)
        is_in_time = True
        for node in (1, 0):
            job.signal_node(node, signal.SIGSTOP)
            job.wait_for_output(f"evicted node {node}")
            job.signal_node(node, signal.SIGCONT)
            is_in_time &= "are complete" not in job.read_output().split(f"evicted node {node}")[1]
            job.wait_for_output(f"node {node} joined")
            job.wait_for_steps()
        self.assert_restarted(self.finish_job(job), 0, 2)
        return is_in_time

    def test_wake_up_during_recovery(self):
        self.repeat_until_faults_overlap(self.wake_up_during_recovery)

    def test_pause_of_whole_job(self):
        job = self.start_running_job(4, "--workers 8")
        for node in range(4):
            job.signal_node(node, signal.SIGSTOP)
        time.sleep(3)
        for node in range(4):
            job.signal_node(node, signal.SIGCONT)
        self.assertEqual(self.finish_job(job).count_failures(), 0)
        self.assertNotIn("evicted", job.read_output())

    def test_live_holder_keeps_its_lock_past_timeout(self):
        job = self.start_running_job(3, "--workers 6")
        job.stop_at_breakpoint("release-3")
        process_id = job.get_launch(3)["process_id"]
        os.kill(process_id, signal.SIGSTOP)
        time.sleep(4)
        os.kill(process_id, signal.SIGCONT)
        job.clear_breakpoint("release-3")
        self.assertEqual(self.finish_job(job).count_failures(), 0)

    def test_lost_workers_of_plain_program_wake_up(self):
        job = self.start_running_job(4, "--workers 8 --failure-timeout 2 --restart phases",
                                     get_workload("plain"))
        job.stop_at_breakpoint("release-2")
        job.signal_node(1, signal.SIGSTOP)
        job.clear_breakpoint("release-2")
        job.wait_for_steps()
        job.signal_node(1, signal.SIGCONT)
        job.wait_for_output("node 1 joined")
        self.finish_job_with_lost_worker(job)

    def start_job_in_namespaces(self, node_count, options=""):
        return self.start_running_job(
            self.create_namespaces(node_count), f"--workers {2 * node_count} {options}",
            get_workload(strip_word_count=SMALL_WORKLOAD_WORD_COUNT))

    def finish_partitioned_job(self, job):
        job.wait_for_steps()
        job.heal_network()
        job.wait_for_output("joined")
        return self.finish_job(job)

    def test_minority_of_one_node(self):
        # The isolated process and its successor need separate histories.
        job = self.start_job_in_namespaces(5, "--restart phases")
        job.stop_at_breakpoint("release-0")
        job.partition_network([0], [1, 2, 3, 4])
        start_us = get_time_us()
        job.clear_breakpoint("release-0")
        checker = self.finish_partitioned_job(job)
        self.assert_restarted(checker, 0, 1)
        isolated = [process for process in checker.processes
                    if process.rank < 2 and process.restart_count == 0]
        self.assert_no_success_between(isolated, start_us, get_time_us())

    def test_minority_of_two_nodes_with_three_replicas(self):
        job = self.start_job_in_namespaces(5, "--replicas 3")
        job.partition_network([0, 1], [2, 3, 4])
        job.wait_for_steps()
        job.heal_network()
        job.wait_for_output("joined")
        self.assert_restarted(self.finish_job(job), 0, 1, 2, 3)

    def test_minority_with_every_copy_of_shard_delays_job(self):
        job = self.start_job_in_namespaces(5)
        job.partition_network([0, 1], [2, 3, 4])
        job.wait_for_output("is waiting")
        job.heal_network()
        self.finish_job(job)

    def test_node_that_receives_nothing(self):
        job = self.start_job_in_namespaces(5)
        job.drop_packets(1, [0, 2, 3, 4])
        self.assert_restarted(self.finish_partitioned_job(job), 2, 3)

    def test_node_whose_packets_are_lost(self):
        job = self.start_job_in_namespaces(5)
        for destination in (0, 1, 3, 4):
            job.drop_packets(destination, [2])
        self.assert_restarted(self.finish_partitioned_job(job), 4, 5)

    def test_one_direction_of_one_link(self):
        job = self.start_job_in_namespaces(5)
        job.drop_packets(3, [1])
        job.wait_for_output("evicted")
        self.finish_partitioned_job(job)

    def test_kill_after_release_that_reached_homes_but_no_backup(self):
        # A shard's first backup is on the next node. With many nodes, most releases need no home
        # there, so only the wait for the backup keeps them from being acknowledged.
        job = self.start_running_job(
            self.create_namespaces(12), "--workers 12 --failure-timeout 60",
            get_workload(strip_word_count=SMALL_WORKLOAD_WORD_COUNT))
        for node in range(0, 12, 2):
            job.stop_at_breakpoint(f"release-{node}")
            job.drop_packets(node + 1, [node])
            job.clear_breakpoint(f"release-{node}")
            job.wait_until_blocked()
            job.kill_nodes(node)
            job.wait_for_steps(3)
        self.assert_restarted(self.finish_job(job), *range(0, 12, 2))

    def test_partition_with_reachable_store(self):
        # Both sides can swap, so only the store's order prevents two jobs.
        job = self.start_job_in_namespaces(4, "--membership-directory membership")
        job.partition_network([0], [1, 2, 3])
        self.assert_restarted(self.finish_partitioned_job(job), 0, 1)

    def reject_packets_past_start_timeout(self, node_count, options=""):
        job = self.start_job_in_namespaces(node_count, f"--start-timeout 5 {options}")
        for hook in ("input", "output"):
            job.run_nft(1, f"table ip faults {{ chain {hook} {{ type filter hook {hook} "
                        "priority 0; iif lo accept; oif lo accept; "
                        "tcp flags & rst == 0 reject with tcp reset; }; }")
        time.sleep(12)
        self.assertNotIn("every copy", job.read_output())
        return job

    def test_node_behind_rejecting_firewall_rejoins_with_reachable_store(self):
        self.finish_partitioned_job(
            self.reject_packets_past_start_timeout(3, "--membership-directory membership"))

    def test_node_behind_rejecting_firewall_rejoins_with_managed_etcd(self):
        job = self.reject_packets_past_start_timeout(5)
        job.wait_for_output("a firewall refuses connections")
        self.finish_partitioned_job(job)

    def test_loss_of_every_copy_on_other_hosts_is_no_firewall(self):
        job = self.start_running_job(get_loopback_hosts(3), "--workers 3")
        job.kill_nodes(0, 1)
        self.assertEqual(job.wait_for_exit(), {1}, job.read_output())
        self.assertRegex(job.read_output(), "every copy of .* was lost")

    def test_kill_of_each_etcd_member_including_leader(self):
        job = self.start_running_job(get_loopback_hosts(5), "--workers 5")
        for node in range(5):
            job.kill_nodes(node)
            job.wait_for_steps()
            job.restart_node(node)
            job.wait_for_output(f"node {node} joined")
            job.wait_until(lambda: count_etcd_members(job) == 5, "a new etcd member")
            job.wait_for_steps()
        self.assert_restarted(self.finish_job(job), *range(5))

    def lose_etcd_members_in_turn(self, host_count, signal_number):
        job = self.start_running_job(get_loopback_hosts(host_count),
                                     f"--workers {host_count} --unavailable-timeout 30")
        for node in range(host_count - 2):
            job.signal_node(node, signal_number)
            job.wait_for_steps(3)
        job.kill_nodes(*(range(host_count - 2) if signal_number == signal.SIGSTOP else []))
        self.assert_restarted(self.finish_job(job), *range(host_count - 2))

    def test_kill_of_etcd_member_right_after_each_recovery(self):
        for host_count in (4, 6):
            self.lose_etcd_members_in_turn(host_count, signal.SIGKILL)

    def test_pause_of_etcd_member_right_after_each_recovery(self):
        for host_count in (4, 6):
            self.lose_etcd_members_in_turn(host_count, signal.SIGSTOP)

    def test_either_of_two_hosts_with_etcd_returns_empty(self):
        job = self.start_running_job(get_loopback_hosts(2), "--workers 4")
        for node in (0, 1, 0):
            job.kill_nodes(node)
            job.restart_node(node)
            job.wait_for_steps(3)
        self.assert_restarted(self.finish_job(job), *range(4))

    def test_either_of_last_two_hosts_returns_empty(self):
        job = self.start_job_in_namespaces(3)
        # Node 2 keeps its etcd member, which does not learn of its removal.
        job.partition_network([2], [0, 1])
        job.wait_for_output("evicted node 2")
        for node in (0, 1):
            job.wait_for_steps(3)
            job.kill_nodes(node)
            job.restart_node(node)
        job.heal_network()
        job.wait_for_steps(3)
        job.wait_for_output(r"nodes? (1\D+)?2 joined")
        self.finish_job(job)

    def test_pause_of_etcd_members_without_shards(self):
        job = self.start_running_job(get_loopback_hosts(5),
                                     "--workers 3 --spares 2 --unavailable-timeout 30")
        for node in (4, 3, 0):
            job.signal_node(node, signal.SIGSTOP)
            job.wait_for_output(f"evicted node {node}")
            job.wait_for_steps(3)
        job.kill_nodes(4, 3, 0)
        self.assert_restarted(self.finish_job(job), 0)

    def test_job_waits_for_replacement_of_spare_etcd_member(self):
        # Nodes 0, 1 and 2 run the three members, and node 2 holds no shard.
        job = self.start_running_job(get_loopback_hosts(4),
                                     "--workers 2 --spares 2 --unavailable-timeout 30")
        job.signal_node(2, signal.SIGSTOP)
        job.wait_for_output("evicted node 2")
        job.wait_for_output("all shard copies are complete")
        job.kill_nodes(0, 2)
        self.assert_restarted(self.finish_job(job), 0)

    def test_delayed_swap_keeps_last_copy(self):
        _, endpoint = self.enterContext(run_etcd())
        for node_count in (2, 5):
            proxy = self.enterContext(DelayingProxy(endpoint))
            job = self.start_running_job(
                node_count, f"--workers {node_count} --etcd-endpoints {proxy.endpoint}")
            proxy.delay_swaps()
            job.signal_node(1, signal.SIGSTOP)
            job.wait_until(lambda: proxy.delayed_swaps, "a swap against node 1")
            job.signal_node(1, signal.SIGCONT)
            job.wait_for_steps()
            # Nodes 0 and 1 have the copies of shard 0.
            job.kill_nodes(0)
            old_keys = read_keys(endpoint)
            proxy.release_first_swap()
            job.wait_until(lambda: read_keys(endpoint) != old_keys, "the delayed swap succeeds")
            proxy.forward_new_swaps()
            job.wait_for_output("evicted node 0")
            job.restart_node(0)
            self.assert_restarted(self.finish_job(job), 0)

    def test_kill_after_partition_of_two_hosts_has_healed(self):
        job = self.start_job_in_namespaces(2, "--failure-timeout 0.5")
        for node in (0, 1):
            job.partition_network([0], [1])
            # The timeout expires before etcd's leader steps down, so a swap enters its log.
            time.sleep(1.5)
            job.heal_network()
            job.wait_for_steps(3)
            job.kill_nodes(node)
            job.restart_node(node)
            job.wait_for_steps(3)
        self.finish_job(job)

    def test_store_outage_delays_only_reconfiguration(self):
        etcd, endpoint = self.enterContext(run_etcd())
        job = self.start_running_job(4, f"--workers 8 --etcd-endpoints {endpoint}")
        etcd.send_signal(signal.SIGSTOP)
        # Well past the failure timeout.
        end_seconds = time.monotonic() + 6
        while time.monotonic() < end_seconds:
            job.wait_for_steps()
        job.kill_nodes(2)
        job.wait_for_output("is waiting")
        etcd.send_signal(signal.SIGCONT)
        self.assert_restarted(self.finish_job(job), 4, 5)


def count_etcd_members(job):
    groups = ",".join(str(process.pid) for process in job.processes.values())
    return len(subprocess.run(["pgrep", "--pgroup", groups, "--exact", "etcd"],
                              capture_output=True).stdout.split())
