"""A replay passes deterministic OpenMP regions, and all other regions get commit checkpoints."""

import json
import os
import unittest

from jobs import get_program
from restart_jobs import RestartJob

OPTIONS = "--restart auto --report report.json --summary"
SUPPORTED_CONSTRUCTS = ["reductions", "schedules", "critical_sections", "uneven_work_shares"]
FAILED_AUDIT_MESSAGE = "takes a checkpoint at each commit after a parallel region"
UNORDERED_MESSAGE = "can differ between runs, because its OpenMP threads have no fixed order"


def sum_counter(job, name):
    return json.loads((job.path / "report.json").read_text())["totals"][name]


def count_checkpoints(job):
    return job.wait_for_protection()[1]["checkpoint_count"]


def have_steps_checkpoints(job, step_count=10):
    """Returns whether rank 1 takes a checkpoint in most of the next `step_count` steps."""
    initial_count = count_checkpoints(job)
    job.wait_for_steps(step_count)
    return count_checkpoints(job) - initial_count >= step_count - 2


class RegionTest(unittest.TestCase):
    environment = ["OMP_WAIT_POLICY=passive"]

    def start_job(self, program, constructs=(), options="", max_replay_time=600):
        command = ["env", *self.environment, get_program(f"openmp_{program}"), *constructs]
        options = f"{OPTIONS} {options} --max-replay-time {max_replay_time}"
        return self.enterContext(RestartJob(command, options))

    def check_replay(self, program, constructs=(), options=""):
        """A node crashes long after the last checkpoint. Rank 0 prints as without the crash."""
        job = self.start_job(program, constructs, options)
        job.wait_for_steps(20)
        if "--replication replay" in options:
            job.wait_until(lambda: job.wait_for_protection()[0]["is_replicated_by_replay"],
                           "replication by replay")
        self.assertFalse(have_steps_checkpoints(job), job.read_messages())
        job.crash_node_of_rank(0)
        job.finish_steps()
        self.assertNotIn(FAILED_AUDIT_MESSAGE, job.read_messages())
        reference = self.start_job(program, constructs, options)
        reference.wait_for_steps(min(job.get_step(), 100))
        reference.finish_steps()
        count = min(job.get_step(), reference.get_step())
        self.assertEqual(job.read_steps()[:count], reference.read_steps()[:count])
        return job

    def check_fallback(self, program, constructs, cause, options=""):
        job = self.start_job(program, constructs, options)
        self.assertTrue(have_steps_checkpoints(job), job.read_messages())
        job.crash_node_of_rank(1)
        job.finish_steps()
        self.assertIn(cause, job.read_messages())

    def check_failed_audit(self, job):
        job.wait_for_output(f"rank 1 {FAILED_AUDIT_MESSAGE}")
        self.assertTrue(have_steps_checkpoints(job), job.read_messages())
        job.crash_node_of_rank(1)
        job.finish_steps()

    def test_gnu_regions_are_replayed(self):
        self.check_replay("constructs_gnu", SUPPORTED_CONSTRUCTS)

    def test_gnu_regions_are_rebuilt(self):
        job = self.check_replay("constructs_gnu", SUPPORTED_CONSTRUCTS, "--replication replay")
        self.assertGreater(sum_counter(job, "rebuilt_page_count"), 0)

    def test_position_dependent_executable_is_replayed(self):
        self.check_replay("constructs_static_address", SUPPORTED_CONSTRUCTS)

    def test_llvm_regions_are_replayed(self):
        self.check_replay("constructs_llvm", SUPPORTED_CONSTRUCTS)

    def test_llvm_regions_are_rebuilt(self):
        job = self.check_replay("constructs_llvm", SUPPORTED_CONSTRUCTS, "--replication replay")
        self.assertGreater(sum_counter(job, "rebuilt_page_count"), 0)

    def test_llvm_runtime_without_threads_is_replayed(self):
        self.environment = ["OMP_THREAD_LIMIT=1", "KMP_WARNINGS=0"]
        for options in ("--openmp ordered", "--openmp native"):
            with self.subTest(options):
                job = self.start_job("constructs_llvm", ["reductions"], options)
                job.crash_node_of_rank(1)
                job.finish_steps()

    def test_creation_of_the_pool_needs_no_checkpoint(self):
        job = self.start_job("constructs_gnu", ["reductions"], "--replication replay")
        job.finish_steps()
        self.assertNotRegex(job.read_messages(), "second thread|started a thread")

    def test_parked_threads_are_replayed(self):
        """Each worker's share of these cores is smaller than its team."""
        self.addCleanup(os.sched_setaffinity, 0, os.sched_getaffinity(0))
        os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-8:])
        self.check_replay("constructs_gnu", ["outer_region"])

    def test_fortran_regions_are_replayed(self):
        self.check_replay("sums")

    def test_barrier_in_a_single_block_is_replayed(self):
        self.check_replay("constructs_gnu", ["outer_region"])

    def test_loops_keep_their_iterations_and_chunks(self):
        # LLVM's runtime fails an assertion after a cancelled loop of GCC, also without Tidemark.
        for program, cancels in (("loops_gnu", "true"), ("loops_llvm", "true"),
                                 ("loops_mixed", "false")):
            with self.subTest(program):
                self.environment = [*RegionTest.environment, f"OMP_CANCELLATION={cancels}"]
                job = self.start_job(program)
                self.assertEqual(job.wait_for_exit(), {0}, job.read_messages())

    def test_late_thread_keeps_its_turn_during_a_commit(self):
        job = self.start_job("constructs_gnu", ["late_turn"])
        job.wait_for_steps(10)
        job.crash_node_of_rank(1)
        job.finish_steps()
        self.assertNotIn(UNORDERED_MESSAGE, job.read_messages())

    def test_tasks_get_checkpoints(self):
        self.check_fallback("constructs_gnu", ["tasks"],
                            f"{UNORDERED_MESSAGE}: the program called GOMP_task")

    def test_llvm_tasks_get_checkpoints(self):
        self.check_fallback("constructs_llvm", ["tasks"], "the program called __kmpc_omp_task")

    def test_nested_regions_get_checkpoints(self):
        self.check_fallback("constructs_gnu", ["nested_regions"], "a region is nested")

    def test_many_atomic_operations_get_checkpoints(self):
        self.check_fallback("constructs_gnu", ["many_atomics"], "over 2048 atomic")

    def test_polling_thread_gets_checkpoints(self):
        self.check_fallback("constructs_gnu", ["polling"], "for its turn")

    def test_single_block_may_wait_for_a_later_one(self):
        self.check_fallback("constructs_gnu", ["dependent_singles", "schedules"], "for thread 0")

    def test_llvm_single_block_may_wait_for_a_later_one(self):
        self.check_fallback("constructs_llvm", ["dependent_singles", "schedules"], "for thread 0")

    def test_single_block_may_wait_for_a_dynamic_loop(self):
        self.check_fallback("constructs_gnu", ["monitored_loop"], "for thread 0")

    def test_llvm_single_block_may_wait_for_a_dynamic_loop(self):
        self.check_fallback("constructs_llvm", ["monitored_loop"], "for thread 0")

    def test_section_may_wait_for_a_later_one(self):
        self.check_fallback("constructs_gnu", ["dependent_sections"], "sections")

    def test_thread_may_need_a_turn_inside_a_spin_lock(self):
        self.check_fallback("constructs_gnu", ["exchange_lock"], "for its turn")

    def test_native_mode_protects_a_race(self):
        self.check_fallback("constructs_gnu", ["race"], "a second thread", "--openmp native")

    def test_race_fails_its_audit(self):
        self.check_failed_audit(self.start_job("constructs_gnu", ["race"]))

    def test_first_commit_with_a_race_has_a_checkpoint(self):
        """No later commit exists, after which a backup's audit could report the race."""
        for options in ("--replication diffs", "--replication replay"):
            with self.subTest(options):
                job = self.start_job("constructs_gnu", ["race", "second_step_wait"], options)
                job.wait_until(job.read_steps, "the first step")
                job.kill_nodes(job.wait_until(job.read_ranks, "a healthy job")[1]["node"])
                (job.path / "begin").touch()
                job.finish_steps()
                self.assertIn(f"rank 1 {FAILED_AUDIT_MESSAGE}", job.read_messages())

    def test_race_is_never_replicated_by_replay(self):
        job = self.start_job("constructs_gnu", ["race"], "--replication replay")
        self.check_failed_audit(job)
        self.assertEqual(sum_counter(job, "unsent_page_count"), 0)

    def test_race_after_the_first_audit_fails_a_later_one(self):
        job = self.start_job("constructs_gnu", ["reductions", "late_race"], max_replay_time=0.3)
        job.wait_for_steps(20)
        (job.path / "begin").touch()
        self.check_failed_audit(job)
