"""Makes seeded random changes to files and regions, half of them inside split barriers.

Each change and each printed line depends on the present state, so any error of a resume alters the
result. It ignores all names that begin with `foreign`. Usage: random_solver.py SEED STEP_COUNT
"""

import contextlib
import mmap
import os
import random
import shutil
import signal
import sys
import tempfile
import time
import zlib
from pathlib import Path

import tidemark

RECORD_SIZE = 5000
WATCHDOG_SECONDS = 600
FILE_ACTIONS = ["append", "overwrite", "truncate", "remove", "chmod", "replace", "rotate", "edit",
                "allocate", "fail", "remove_tree", "create_at", "write_through_link", "utime"]
TARGET_ACTIONS = ["write", "write", "write", "rename", "copy", "import", "mkdir", "mkdir",
                  "symlink", "link", "move_directory", "create_exclusively"]


def append_bytes(path, data):
    with open(path, "ab") as output:
        output.write(data)


def change_file(action, file, directory, root, data, generator):
    offset = generator.randrange(file.stat().st_size + 100)
    if action == "append":
        append_bytes(file, b"%x" % zlib.crc32(file.read_bytes()) + data)
    elif action in ("overwrite", "allocate"):
        with open(file, "r+b") as output:
            if action == "allocate":
                os.posix_fallocate(output.fileno(), offset, len(data))
            else:
                os.pwrite(output.fileno(), data, offset)
    elif action == "truncate":
        os.truncate(file, offset)
    elif action == "remove":
        file.unlink()
    elif action == "chmod":
        file.chmod(file.stat().st_mode ^ 0o011)
    elif action == "utime":
        os.utime(file, (1, offset))
    elif action == "replace":
        (root / "new").write_bytes(file.read_bytes()[:100] + data)
        (root / "new").replace(file)
    elif action == "rotate":
        file.replace(file.parent / "old")
        file.write_bytes(data)
    elif action == "edit":
        file.write_bytes(file.read_bytes()[:offset] + data)
    elif action == "fail":
        with contextlib.suppress(OSError):
            generator.choice([lambda: os.unlink(directory), lambda: os.rename(file, directory),
                              lambda: os.mkdir(file), lambda: os.rename(directory, file)])()
    elif action == "remove_tree" and directory != root:
        shutil.rmtree(directory)
    elif action == "create_at":
        descriptor = os.open(directory, os.O_RDONLY)
        with open(os.open("f", os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644, dir_fd=descriptor),
                  "ab") as output:
            output.write(data)
        os.close(descriptor)
    elif action == "write_through_link":
        (root / "link").symlink_to(directory.relative_to(root))
        append_bytes(root / "link/g", data)
        (root / "link").unlink()


def change_target(action, file, directory, target, data):
    if target.is_symlink() or target.is_dir():
        return
    if action == "write":
        target.write_bytes(data)
    elif action == "import":
        source = Path(tempfile.gettempdir(), "imported")
        source.write_bytes(data)
        shutil.copyfile(source, target)
        source.unlink()
    elif target.exists() and target.samefile(file):
        return
    elif action == "rename":
        file.replace(target)
    elif action == "copy":
        shutil.copy(file, target)
    elif action == "create_exclusively":
        with contextlib.suppress(FileExistsError), open(target, "xb") as output:
            output.write(data)
    elif target.exists():
        return
    elif action == "mkdir":
        target.mkdir()
    elif action == "symlink":
        target.symlink_to("absent")
    elif action == "link":
        os.link(file, target)
    elif action == "move_directory" and directory not in target.parents:
        directory.rename(target)


def change_tree(root, generator):
    # FUSE and NFS keep an unlinked open file under a name with a leading dot.
    paths = [path for path in sorted(root.rglob("*"))
             if not path.name.startswith(("foreign", ".")) and not path.is_symlink()]
    files = [path for path in paths if path.is_file()]
    directories = [root, *(path for path in paths if path.is_dir())]
    data = generator.randbytes(generator.randrange(1, 3000))
    if not files:
        return (root / "first").write_bytes(data)
    file, directory = generator.choice(files), generator.choice(directories)
    action = generator.choice(FILE_ACTIONS + TARGET_ACTIONS)
    if action in FILE_ACTIONS:
        change_file(action, file, directory, root, data, generator)
    else:
        target = generator.choice(directories) / generator.choice("abcd")
        change_target(action, file, directory, target, data)


def hold_step(step, rank):
    """Repeats a barrier while ../hold/STEP exists, so that the job can take snapshots."""
    while True:
        is_held = rank == 0 and os.path.exists(f"../hold/{step}")
        if is_held:
            time.sleep(0.05)
        tidemark.contribute_value(0, tidemark.Reduction.MAXIMUM, is_held)
        tidemark.wait_barrier()
        if tidemark.get_reduction(0, tidemark.Reduction.MAXIMUM) == 0:
            return


class Solver:
    def __init__(self, seed, rank):
        self.rank, self.rank_count = rank, int(os.environ["TIDEMARK_WORKER_COUNT"])
        self.generator = random.Random(f"{seed} {rank}")
        self.root = Path(f"tree-{rank}")
        for root in (self.root, Path("tree")):
            root.mkdir(exist_ok=True)
        self.checksum = 0
        self.shared_log = open("shared.log", "ab", buffering=0)
        self.field = os.open("field", os.O_RDWR | os.O_CREAT, 0o644)
        self.own_log = open(f"rank-{rank}.log", "ab", buffering=0)
        with open("../input", "rb") as source:
            self.input = mmap.mmap(source.fileno(), 0, prot=mmap.PROT_READ)
        self.totals = tidemark.map_array("totals", (2, self.rank_count), "int64")

    def update_checksum(self, data):
        self.checksum = zlib.crc32(data, self.checksum)

    def change_own_files(self, step):
        for _ in range(self.generator.randrange(4)):
            change_tree(self.root, self.generator)
        if self.generator.random() < 0.5:
            self.own_log.write(b"%d %d\n" % (step, self.checksum))
        if self.generator.random() < 0.3:
            offset = self.rank * RECORD_SIZE + self.generator.randrange(RECORD_SIZE // 2)
            self.update_checksum(os.pread(self.field, RECORD_SIZE // 2, offset).rstrip(b"\0"))
            os.pwrite(self.field, self.generator.randbytes(RECORD_SIZE // 2), offset)

    def change_shared_files(self, step):
        for _ in range(4):
            change_tree(Path("tree"), self.generator)
        self.shared_log.write(b"%d %d\n" % (step, self.checksum))
        directory = Path(f"results/{step // 3}")
        if not directory.exists():
            directory.mkdir(parents=True)
            (directory / "header").write_text(f"from step {step}\n")
        (directory / f"step-{step}").write_text(f"{self.checksum}\n")
        if step > 1:
            self.update_checksum(Path(f"restart-{step - 1}").read_bytes())
            os.unlink(f"restart-{step - 1}")
        Path(f"restart-{step}").write_text(f"{self.checksum}\n")

    def use_temporary_region(self):
        name = f"temporary-{self.rank}"
        values = tidemark.map_array(name, 600, "int64")
        values += self.checksum
        self.update_checksum(values.tobytes())
        tidemark.free_region(name)

    def run_step(self, step):
        signal.alarm(WATCHDOG_SECONDS)
        print("rank", self.rank, "step", step, end=" ", flush=True)
        self.update_checksum(self.input[step:step + RECORD_SIZE])
        self.update_checksum(self.totals[step % 2].tobytes())
        self.totals[(step + 1) % 2, self.rank] += self.checksum
        self.change_own_files(step)
        if step % self.rank_count == self.rank:
            self.change_shared_files(step)
        if self.generator.random() < 0.3:
            self.use_temporary_region()
        tidemark.contribute_integer(1, tidemark.Reduction.SUM, self.checksum)
        tidemark.arrive_at_barrier()
        if self.generator.random() < 0.5:
            self.change_own_files(step)
        if self.generator.random() < 0.3:
            values = tidemark.map_array(f"kept-{self.rank}-{step}", 8, "int64")
            self.update_checksum(values.tobytes())
        print("value", self.checksum, end=" ", flush=True)
        tidemark.complete_barrier()
        total = tidemark.get_integer_reduction(1, tidemark.Reduction.SUM)
        # The line of rank 0 reports the progress. The others are incomplete during a hold.
        print("total", total, end="\n" if self.rank == 0 else "", flush=True)
        hold_step(step, self.rank)
        if self.rank != 0:
            print(flush=True)


def main():
    with tidemark.Worker() as worker:
        solver = Solver(sys.argv[1], worker.rank)
        for step in range(1, int(sys.argv[2]) + 1):
            solver.run_step(step)
    append_bytes(f"final-{solver.rank}", b"%d\n" % solver.checksum)


if __name__ == "__main__":
    main()
