"""Crashes at each point of the protocol. Rank r starts on node r / 2."""

import json
import re
import signal
import subprocess
import time

from jobs import FaultTest, create_generator, get_program, get_workload


class CrashTest(FaultTest):
    def test_healthy_job_reports_no_failure(self):
        job = self.start_running_job(4, "--workers 8")
        self.assertEqual(self.finish_job(job).count_failures(), 0)

    def test_kill_while_holding_lock(self):
        job = self.start_running_job(4, "--workers 8")
        job.stop_at_breakpoint("release-3")
        job.kill_nodes(1)
        checker = self.finish_job(job)
        self.assert_restarted(checker, 2, 3)
        self.assert_owner_died(checker)

    def test_kill_between_releases_of_nested_locks(self):
        job = self.start_running_job(4, "--workers 8")
        job.stop_at_breakpoint("second-release-5")
        job.kill_nodes(2)
        self.assert_owner_died(self.finish_job(job))

    def test_kill_at_random_times_in_releases_and_barriers(self):
        generator = create_generator()
        job = self.start_running_job(5, "--workers 10")
        for fault_index in range(16):
            rank = generator.randrange(10)
            name = f"{generator.choice(['release', 'release', 'barrier'])}-{rank}"
            job.stop_at_breakpoint(name, generator.randrange(600))
            job.wait_for_output("was killed by signal", fault_index + 1)
            job.clear_breakpoint(name)
            job.wait_for_steps(3)
            job.restart_node(int(re.findall(r"node (\d+) .*was killed", job.read_output())[-1]))
            job.wait_for_steps()
        self.assertGreaterEqual(self.finish_job(job).count_failures(), 16)

    def test_kill_while_release_waits_for_paused_home(self):
        # The pause is shorter than the failure timeout, so only one machine fails.
        for paused_node in (0, 2, 3):
            job = self.start_running_job(4, "--workers 8 --failure-timeout 60")
            job.stop_at_breakpoint("release-3")
            job.signal_node(paused_node, signal.SIGSTOP)
            job.clear_breakpoint("release-3")
            job.wait_until_blocked()
            job.kill_nodes(1)
            job.signal_node(paused_node, signal.SIGCONT)
            self.assert_restarted(self.finish_job(job), 2, 3)

    def kill_inside_barrier(self, node, late_rank, program=None):
        job = self.start_running_job(4, "--workers 8", program)
        job.stop_at_breakpoint(f"barrier-{late_rank}")
        for rank in set(range(8)) - {late_rank}:
            job.wait_for_event(rank, "barrier")
        job.kill_nodes(node)
        job.wait_for_output(f"evicted node {node}")
        job.clear_breakpoint(f"barrier-{late_rank}")
        return self.finish_job(job)

    def test_kill_after_arrival_at_barrier(self):
        self.assert_restarted(self.kill_inside_barrier(node=2, late_rank=7), 4, 5)

    def test_kill_of_last_rank_to_arrive_at_barrier(self):
        self.assert_restarted(self.kill_inside_barrier(node=3, late_rank=7), 6, 7)

    def test_kill_of_barrier_root_and_rank_zero(self):
        self.assert_restarted(self.kill_inside_barrier(node=0, late_rank=7), 0, 1)

    def test_kill_of_each_lock_manager_while_lock_is_held(self):
        # The manager is one of the nodes. The holder's node is covered above.
        for node in (0, 2, 3):
            job = self.start_running_job(4, "--workers 8")
            job.stop_at_breakpoint("release-2")
            job.kill_nodes(node)
            job.wait_for_output("all shard copies are complete")
            job.wait_until_blocked()
            job.clear_breakpoint("release-2")
            self.assert_restarted(self.finish_job(job), 2 * node)

    def test_kill_before_worker_initializes(self):
        for node in range(3):
            job = self.start_job(3, "--workers 6", breakpoints=["init"])
            job.wait_for_breakpoint("init")
            job.kill_nodes(node)
            job.clear_breakpoint("init")
            self.finish_job(job)

    def test_kill_and_restart_while_job_forms(self):
        for node in range(3):
            job = self.start_job(3, "--workers 6")
            job.kill_nodes(node)
            job.restart_node(node)
            self.finish_job(job)

    def test_kill_while_regions_are_mapped(self):
        job = self.start_job(4, "--workers 8", breakpoints=["map-0"])
        job.wait_for_breakpoint("map-0")
        job.kill_nodes(0)
        self.assert_restarted(self.finish_job(job), 0)

    def test_kill_during_finalization(self):
        for node in (0, 1, 3):
            job = self.start_running_job(4, "--workers 8")
            job.set_breakpoint("finalize-7")
            job.request_stop()
            job.wait_for_breakpoint("finalize-7")
            for rank in range(7):
                job.wait_for_event(rank, "finalize")
            job.kill_nodes(node)
            job.clear_breakpoint("finalize-7")
            self.check_finished_job(job)

    def test_kill_at_random_times_in_finalization(self):
        generator = create_generator()
        for _ in range(8):
            job = self.start_job(3, "--workers 6")
            job.set_breakpoint(f"finalize-{generator.randrange(6)}", generator.randrange(3000))
            job.request_stop()
            self.check_finished_job(job)

    def test_kill_of_lone_worker(self):
        job = self.start_running_job(4, "--workers 8")
        for rank, name in ((3, "release-3"), (0, "barrier-0"), (3, "second-release-3")):
            job.stop_at_breakpoint(name)
            job.kill_worker(rank)
            job.wait_for_steps()
        self.assert_restarted(self.finish_job(job), 0, 3)
        self.assertNotIn("evicted", job.read_output())

    def test_plain_program_loses_machines(self):
        job = self.start_running_job(4, "--workers 8 --restart phases", get_workload("plain"))
        job.stop_at_breakpoint("release-1")
        job.kill_nodes(0)
        job.wait_for_steps()
        job.stop_at_breakpoint("barrier-7", 200)
        job.wait_for_output("evicted node 3")
        self.assertGreater(self.finish_job_with_lost_worker(job).counts["TDM_OWNER_DIED"], 0)

    def test_plain_program_loses_lone_worker(self):
        job = self.start_running_job(4, "--workers 8 --restart phases", get_workload("plain"))
        job.stop_at_breakpoint("second-release-4")
        job.kill_worker(4)
        self.assertGreater(self.finish_job_with_lost_worker(job).counts["TDM_OWNER_DIED"], 0)

    def kill_flood_nodes(self, generator, arguments, min_gap_steps, max_gap_steps):
        program = [get_program("tidemark-bench"), *arguments.split()]
        job = self.start_job(5, "--workers 10 --spares 3", [*program, "--progress", "1"])
        for node in generator.sample(range(8), 6):
            gap_steps = generator.randint(min_gap_steps, max_gap_steps)
            job.wait_for_output("step ", job.read_output().count("step ") + gap_steps)
            time.sleep(generator.uniform(0, 0.02))
            job.kill_nodes(node)
            job.wait_for_output(f"evicted node {node}")
        expected = json.loads(subprocess.check_output([*program, "--serial"]))["checksum"]
        self.assertEqual(job.wait_for_exit(), {0}, job.read_output()[-3000:])
        self.assertEqual(re.findall(r'"checksum":"(\w+)"', job.read_output()), [expected])

    def test_flood_checksum_under_random_kills(self):
        self.kill_flood_nodes(create_generator(), "--size 32MiB --steps 800", 5, 20)

    def test_flood_checksum_under_kills_while_homes_move(self):
        generator = create_generator()
        # Each job outlasts its kills. Steps of the later layouts take longer.
        for layout, step_count in (("rows", 600), ("tiles", 300), ("columns", 120)):
            arguments = f"--size 32MiB --steps {step_count} --layout {layout}"
            self.kill_flood_nodes(generator, arguments + " --initialize-on-rank-zero", 3, 5)
