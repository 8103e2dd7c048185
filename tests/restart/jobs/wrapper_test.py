"""Wrapper scripts, which run again when their rank restarts."""

import unittest

from jobs import get_program
from restart_jobs import RestartJob


class WrapperTest(unittest.TestCase):
    def start_job(self, script: str, is_guarded: bool = True) -> RestartJob:
        command = ["sh", "-c", script, get_program("restart_appended_rows")]
        if not is_guarded:
            command = ["env", "-u", "LD_PRELOAD", *command]
        return self.enterContext(RestartJob(command))

    def wait_for_checkpoints(self, job: RestartJob) -> None:
        # One checkpoint that precedes the steps may still be in transit.
        minimum_count = job.wait_for_protection()[1]["checkpoint_count"] + 2
        job.wait_until(lambda: job.wait_for_protection()[1]["checkpoint_count"] >= minimum_count,
                       "a checkpoint within a step")

    def kill_after_checkpoints(self, job: RestartJob) -> None:
        self.wait_for_checkpoints(job)
        job.kill_rank(1)

    def check_restart_continues(self, script: str, removed_name: str = "") -> None:
        job = self.start_job(script)
        if removed_name:
            self.wait_for_checkpoints(job)
            (job.path / "results" / removed_name).unlink()
        self.kill_after_checkpoints(job)
        job.finish_steps()
        self.assertIn("rank 1 has restart_count=1\n", job.read_messages())
        self.assertEqual((job.path / "results/rows-1").read_text(),
                         "".join(f"{step}\n" for step in range(job.get_step())))
        for name, text in {"first-1": "0\n", "status-1": "1000000\n"}.items():
            if name != removed_name:
                self.assertTrue((job.path / "results" / name).read_text().endswith(text), name)
        self.assertEqual(list(job.path.glob("scratch*")), [])

    def check_restart_fails(self, script: str, file_name: str) -> None:
        job = self.start_job(script, is_guarded=False)
        self.kill_after_checkpoints(job)
        self.assertNotEqual(job.wait_for_exit(), {0})
        self.assertRegex(job.read_messages(), f"has truncated or removed .*/{file_name}, which had")

    def check_setup_is_harmless(self, commands: str) -> None:
        """Only rank 1 runs `commands`. The other ranks start after their first run."""
        self.check_restart_continues(
            f'set -e; if [ $TIDEMARK_RANK = 1 ]; then mkdir -p results; {commands}; : >ready; fi;'
            ' until [ -e ready ]; do sleep 0.01; done; "$0" results; test -s results/first-0')

    def test_guard_ignores_truncations_and_replacements(self) -> None:
        self.check_setup_is_harmless(
            "truncate -s 0 results/rows-1; echo a >results/first-1; echo b >>results/first-1;"
            " sed -i s/0/1/ results/first-1; echo x >scratch; cp scratch results/status-1;"
            " ln -f scratch results/first-1; echo y >scratch2; mv scratch2 results/status-1;"
            " rm scratch")

    def test_guard_keeps_a_removed_closed_file(self) -> None:
        self.check_restart_continues(
            'mkdir -p results; rm -f results/first-$TIDEMARK_RANK; "$0" results')

    def test_guard_ignores_an_overwrite_with_more_bytes(self) -> None:
        self.check_restart_continues(
            'mkdir -p results; /bin/echo a header >results/first-$TIDEMARK_RANK; "$0" results')

    def test_guard_ignores_the_replacement_of_a_renamed_file(self) -> None:
        self.check_restart_continues(
            'mkdir -p results; echo >new-$TIDEMARK_RANK;'
            ' mv new-$TIDEMARK_RANK results/status-$TIDEMARK_RANK; exec "$0" results')

    def test_guard_keeps_the_files_of_all_ranks_in_a_removed_directory(self) -> None:
        self.check_setup_is_harmless("rm -r results; test ! -e results; mkdir results")

    def test_guard_ignores_a_rotation_of_the_output_directory(self) -> None:
        self.check_setup_is_harmless("rm -rf previous; mv results previous; mkdir results")

    def test_guard_lets_the_wrapper_replace_its_own_files(self) -> None:
        self.check_setup_is_harmless(
            'rm -rf input; mkdir input; echo $$ | gzip >input/a.gz; gunzip input/a.gz;'
            ' test $(cat input/a) = $$; cp -r input $(mktemp -d scratchXXX); rm -r scratch*')

    def test_guard_lets_the_wrapper_copy_to_a_removed_directory(self) -> None:
        self.check_setup_is_harmless(
            "mkdir -p template; echo $$ >template/input; rm -r results; cp -r template results;"
            ' test $(cat results/input) = $$; test "$(ls results)" = input')

    def test_guard_lets_the_wrapper_rename_to_a_removed_directory(self) -> None:
        self.check_setup_is_harmless(
            "mkdir -p scratch/mesh; echo $$ >scratch/mesh/input; : >scratch/rows-1; rm -r results;"
            " mv scratch results; test $(cat results/mesh/input) = $$")

    def test_guard_lets_the_wrapper_remove_its_renamed_directory(self) -> None:
        self.check_setup_is_harmless(
            "mkdir scratch; : >scratch/input; mv scratch scratch2; rm -r scratch2")

    def test_guard_survives_an_unquoted_preload_list(self) -> None:
        self.check_setup_is_harmless("env LD_PRELOAD=libm.so.6:$LD_PRELOAD rm -f results/rows-1")

    def check_other_rank_keeps_rows(self, commands: str) -> None:
        """Rank 1 runs `commands`, which leave `$path`, the output of rank 0, empty."""
        job = self.start_job(
            'set -e; path=results/rows-0; if [ $TIDEMARK_RANK = 1 ]; then mkdir -p results;'
            f' {commands}; test ! -s $path; echo $$ >pid; : >ready; fi;'
            ' until [ -e ready ]; do sleep 0.01; done; "$0" results;'
            ' [ $TIDEMARK_RANK != 1 ] || test $(cat pid) = $$')
        self.kill_after_checkpoints(job)
        job.finish_steps()
        self.assertEqual((job.path / "results/rows-0").read_text(),
                         "".join(f"{step}\n" for step in range(job.get_step())))
        self.assertEqual(list(job.path.glob("results/*.tidemark-*")), [])

    def test_guard_keeps_a_truncated_file_of_another_rank(self) -> None:
        self.check_other_rank_keeps_rows('echo a >$path; test "$(cat $path)" = a; : >$path')

    def test_guard_keeps_a_recreated_file_of_another_rank(self) -> None:
        self.check_other_rank_keeps_rows("rm -f $path; touch $path; rm $path; cp /dev/null $path")

    def test_guard_keeps_a_replaced_file_of_another_rank(self) -> None:
        self.check_other_rank_keeps_rows("echo a >header; mv header $path; sed -i d $path")

    def test_guard_ends_at_the_restore(self) -> None:
        self.check_restart_continues(
            'mkdir -p results; : >scratch$TIDEMARK_RANK; "$0" results && rm scratch$TIDEMARK_RANK')

    def test_open_substitute_of_an_output_fails_the_replay(self) -> None:
        job = self.start_job(
            'mkdir -p results; exec 3>results/first-$TIDEMARK_RANK; "$0" results 3>&-; true')
        self.kill_after_checkpoints(job)
        self.assertNotEqual(job.wait_for_exit(), {0})
        self.assertIn("tries to replace a file of the program", job.read_messages())

    def test_file_closed_before_the_checkpoint_is_truncated(self) -> None:
        self.check_restart_fails(
            'mkdir -p results; : >results/first-$TIDEMARK_RANK; exec "$0" results', "first-1")

    def test_renamed_file_is_shortened_in_place(self) -> None:
        self.check_restart_fails(
            'mkdir -p results; echo >results/status-$TIDEMARK_RANK; exec "$0" results', "status-1")

    def test_appended_file_is_replaced_by_a_header(self) -> None:
        self.check_restart_fails(
            'mkdir -p results; printf x >header-$TIDEMARK_RANK;'
            ' mv header-$TIDEMARK_RANK results/first-$TIDEMARK_RANK; exec "$0" results', "first-1")

    def test_renamed_file_is_superseded_by_a_concurrent_writer(self) -> None:
        job = self.start_job(
            'mkdir -p results; while [ -e results/status-$TIDEMARK_RANK ] && [ ! -e replaced ];'
            ' do : >restarting; sleep 0.01; done; exec "$0" results', is_guarded=False)
        self.kill_after_checkpoints(job)
        job.wait_until((job.path / "restarting").exists, "the wrapper's second run")
        (job.path / "new-status").write_text("1\n")
        (job.path / "new-status").replace(job.path / "results/status-1")
        (job.path / "replaced").touch()
        job.finish_steps()
        self.assertIn("rank 1 has restart_count=1\n", job.read_messages())
        self.assertEqual((job.path / "results/status-1").read_text(), "1\n")

    def test_output_directory_is_created_again(self) -> None:
        self.check_restart_fails(
            'rm -rf results$TIDEMARK_RANK; mkdir results$TIDEMARK_RANK; "$0" results$TIDEMARK_RANK',
            "first-1")

    def test_file_that_another_program_has_removed_is_no_failure(self) -> None:
        self.check_restart_continues('mkdir -p results; "$0" results', removed_name="first-1")

    def test_other_runs_of_the_executable_are_not_restored(self) -> None:
        self.check_restart_continues('mkdir -p results && "$0" && "$0" results && "$0"')

    def test_program_with_another_argument_count_is_restored_at_its_initialization(self) -> None:
        self.check_restart_continues(
            'mkdir -p results; "$0" results $(ls results/rows-$TIDEMARK_RANK)')
