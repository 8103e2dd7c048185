"""In step 3, rank 0 takes and releases two locks of the file system, and consumes a request.

The files `result` and `empty`, which it keeps, reuse the inodes of earlier files with those names.
"""
from pathlib import Path

from stepper import run_steps


def run_step(step, rank):
    if rank != 0 or step != 3:
        return
    lock, directory, request = Path("case.lock"), Path("case.lockdir"), Path("request")
    for path, text in (Path("result"), request.read_text()), (Path("empty"), ""):
        path.write_text("draft")
        path.unlink()
        path.write_text(text)
    lock.touch(exist_ok=False)
    directory.mkdir()
    for path in lock, directory, request:
        Path(f"../{path}.inode").write_text(str(path.stat().st_ino))
    lock.unlink()
    directory.rmdir()
    request.unlink()


run_steps(run_step)
