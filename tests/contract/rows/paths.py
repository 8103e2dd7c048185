"""Rule L: on another host than its first, a rank may use four classes of paths."""

from driver.table import UNVERIFIED, Row

ROWS = [
    Row("file_in_tmpdir", "Each step reads and rewrites a file in `TMPDIR`",
        features=["ordinary/counter_file.c"], environment={"TIDEMARK_SCRATCH_NAME": "rank"}),
    Row("file_on_local_disk", "Each step reads and rewrites a file on the host's own disk",
        UNVERIFIED, "/srv/local/counter", features=["ordinary/counter_file.c /srv/local"]),
]
