"""Rule D: ambiguous input is refused unless the user declares its meaning.

The rows about split barriers are in second_start.py.
"""

from driver.table import EXACT, REFUSED, Row

SNAPSHOT_DIRECTORY = "/srv/shared/home/snapshots"
SNAPSHOT_SETUP = """
tidemark run --nodes 2 --workers {worker_count} --run-directory ~/source \\
  --snapshot-directory {directory} -- ./solver source >/dev/null 2>&1 &
until tidemark snapshot --run-directory ~/source >/dev/null 2>&1; do kill -0 $!; sleep 0.1; done
kill -INT $!
wait
"""


def create_resume_row(name, description, mode, worker_count, cause=""):
    """The job resumes a snapshot of `worker_count` workers, and is refused if it has a `cause`."""
    return Row(name, description, REFUSED if cause else EXACT, cause,
               program="ambiguity/resumed_sum.c", command=["./solver", mode],
               shared_setup=SNAPSHOT_SETUP.format(worker_count=worker_count,
                                                  directory=SNAPSHOT_DIRECTORY),
               options=["--resume", SNAPSHOT_DIRECTORY], fails_without_fault=bool(cause),
               is_combinable=False)


def check_exit_was_not_presumed(result):
    assert "evicted node 1" in result.messages, "node 1 was not evicted"
    assert "its process has exited" not in result.messages, "the eviction has skipped the lease"


ROWS = [
    Row("closed_connections",
        "A host's connections close, which proves no exit, so its eviction waits for its lease",
        check_result=check_exit_was_not_presumed, is_combinable=False),
    create_resume_row("undeclared_resume", "A program without `TDM_RESUMABLE` resumes a snapshot",
                      "undeclared", 3, "neither TDM_RESTARTABLE nor TDM_RESUMABLE"),
    create_resume_row("declared_resume", "The same with that flag", "resumable", 3),
    create_resume_row("undeclared_worker_count", "It resumes the snapshot of another worker count",
                      "resumable", 2, "flags lacks TDM_ANY_WORKER_COUNT"),
    create_resume_row("declared_worker_count", "The same with `TDM_ANY_WORKER_COUNT`",
                      "any_worker_count", 2),
]
