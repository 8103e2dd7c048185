"""Rank 0 uses its files in one way, which the argument names. See solver.c for the holds."""

import fcntl
import hashlib
import os
import shutil
import sys
from pathlib import Path

import tidemark

from solver import STEP_COUNT, hold_step

# The tests take their snapshots before this step.
LATE_STEP = 6


def append_text(path, text):
    with open(path, "a") as output:
        output.write(text)


def use_older_files(step):
    """The files `input` and `older` precede the job."""
    if step in (1, STEP_COUNT):
        append_text("output", Path("input").read_text())
    if step == LATE_STEP:
        append_text("older", "appended\n")


def read_large_input(step):
    with open("large_input", "rb") as file:
        append_text("output", repr(file.read(step)))


def remove_open_files(step, descriptors={}):
    """It keeps two files and a directory open across the snapshots."""
    if step == 1:
        os.mkdir("directory")
        descriptors["directory"] = os.open("directory", os.O_RDONLY)
        for name in ("removed", "replaced"):
            descriptors[name] = os.open(name, os.O_RDWR | os.O_CREAT | os.O_APPEND)
    if step <= LATE_STEP:
        for name in ("removed", "replaced"):
            os.write(descriptors[name], f"{name} {step}\n".encode())
            append_text("output", os.pread(descriptors[name], 1000, 0).decode())
    if step == LATE_STEP:
        append_text("output", str(os.listdir(descriptors["directory"])))
        os.rmdir("directory")
        os.unlink("removed")
        append_text("replacement", "other contents\n")
        os.replace("replacement", "replaced")
        for descriptor in descriptors.values():
            os.close(descriptor)


def use_long_names(step):
    """The backup of each would exceed NAME_MAX or PATH_MAX."""
    path = Path(os.getcwd()).parent / "deep" / Path.cwd().name
    while len(str(path)) < 3850:
        path /= "d" * 200
    path.mkdir(parents=True, exist_ok=True)
    path /= "f" * (4080 - len(str(path)))
    append_text(path, f"step {step}\n")
    append_text("n" * 255, path.read_text())


def replace_symbolic_link(step):
    if step > 1:
        append_text("output", os.readlink("latest"))
    os.symlink(f"frame-{step}", "latest.new")
    os.replace("latest.new", "latest")


def extend_large_file(step):
    """Between two snapshots, some ranges of 4 MiB change, and others keep their checksums."""
    append_text("large", chr(ord("a") + step) * (3 << 19))
    with open("large", "r+b") as file:
        file.seek(0 if step % 2 else file.seek(0, os.SEEK_END) // 2)
        file.write(b"step %d" % step)


def write_on_first_rank(step):
    append_text("output", f"step {step}\n")


def create_file_after_snapshot(step):
    if step >= LATE_STEP:
        write_on_first_rank(step)


def create_directory_with_header(step):
    if step < LATE_STEP:
        return
    if not os.path.exists("results/gauges"):
        os.mkdir("results")
        os.mkdir("results/gauges")
        append_text("results/gauges/table", "header\n")
    append_text("results/gauges/table", f"step {step}\n")


def rotate_by_link(step):
    """`restart` and `newest` are one file, and `restart.old` is their previous one."""
    if step > 1:
        append_text("output", Path("newest").read_text())
        Path("restart.old").unlink(missing_ok=True)
        os.link("restart", "restart.old")
        os.unlink("newest")
    append_text("restart.new", f"step {step}\n")
    os.replace("restart.new", "restart")
    os.link("restart", "newest")
    os.chmod("restart", 0o640)
    os.utime("restart", (step, step))


def pass_tile(step):
    """Rank 1 creates a file in each odd step, which rank 0 removes in the next one."""
    rank = int(os.environ["TIDEMARK_RANK"])
    if rank == 1 and step % 2 == 1:
        append_text("tile", f"tile of step {step}\n")
    if rank == 0 and step % 2 == 0:
        append_text("output", Path("tile").read_text().upper())
        os.unlink("tile")


def archive_directory(step):
    """Each name in an archive is the job's, also those from after the rename."""
    if step == 1:
        os.makedirs("current/gauges")
    append_text("current/gauges/table", f"step {step}\n")
    append_text("current/marker", "open\n")
    os.unlink("current/marker")
    os.rename("current", "paused")
    os.rename("paused", "current")
    append_text("current/marker", "closed\n")
    os.rename("current", f"archive-{step}")
    os.makedirs("current/gauges")
    os.mkdir(f"archive-{step}/summary")
    append_text(f"archive-{step}/summary/table", f"step {step}\n")


def reuse_directory_inode(step):
    """The file system gives the second directory the inode of the first."""
    if step >= LATE_STEP:
        for name in ("/var/tmp/staging", f"/var/tmp/frame-{step}"):
            os.mkdir(name)
            append_text(f"{name}/value", f"step {step}\n")
            if name.endswith("staging"):
                shutil.rmtree(name)


def consume_input(step):
    """Another program removes `result` after LATE_STEP, and creates `input`."""
    if step == LATE_STEP:
        append_text("/var/tmp/result", "result\n")
    if step == LATE_STEP + 2:
        append_text("output", Path("/var/tmp/input").read_text())
        os.unlink("/var/tmp/input")


def write_through_removed_name(step, descriptors=[]):
    """It opens `table` under another name."""
    if step == 1:
        append_text("table", "header\n")
    if step == LATE_STEP:
        os.link("table", "table.open")
        descriptors.append(os.open("table.open", os.O_WRONLY))
        os.unlink("table.open")
    if step >= LATE_STEP:
        append_text("output", Path("table").read_text())
        os.pwrite(descriptors[0], b"%d" % step, step - LATE_STEP)


def rotate_beside_open_files(step, descriptors=[]):
    """The rollback restores `restart`, and renames `case` with its open file."""
    if step == 1:
        os.mkdir("case")
        descriptors.extend(os.open(name, os.O_WRONLY | os.O_CREAT)
                           for name in ("history", "case/history"))
    if step == LATE_STEP:
        os.rename("case", "finished")
    for descriptor in descriptors:
        os.write(descriptor, b"step %d\n" % step)
    append_text("restart.new", f"step {step}\n")
    os.replace("restart.new", "restart")


def remove_older_file(step):
    if step == LATE_STEP:
        append_text("output", hashlib.sha256(Path("older").read_bytes()).hexdigest())
        os.unlink("older")


def use_local_file(step):
    """Every rank does this."""
    append_text(f"/srv/local/output-{os.environ['TIDEMARK_RANK']}", f"step {step}\n")


def hold_file_lock(step, files=[]):
    """Every rank does this. The subprocess of rank 1 could take the lock of rank 0."""
    rank = int(os.environ["TIDEMARK_RANK"])
    if step == 1 and rank == 0:
        files.append(open("lock", "w"))
        fcntl.flock(files[0], fcntl.LOCK_EX)
    if step == 1 and rank == 1:
        os.system("true")


def main():
    if Path("setup_input").exists():
        Path("setup_input").read_text()
    with tidemark.Worker() as worker:
        use_files = globals()[sys.argv[1]]
        for step in range(1, STEP_COUNT + 1):
            if worker.rank == 0 or use_files in (pass_tile, use_local_file, hold_file_lock):
                use_files(step)
            hold_step(step, worker.rank)


main()
