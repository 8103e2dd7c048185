"""Each rank makes seeded random changes to its own tree, and to one that all share in turn.

Each change depends on the tree's state, so any error of a rollback alters the final files. See
solver.c for the holds. Usage: solver.py SEED
"""

import os
import random
import shutil
import sys
import time
import zlib
from pathlib import Path

import tidemark

STEP_COUNT = 12
CHANGE_COUNT = 6


def change_tree(root, generator):
    paths = sorted(root.rglob("*"))
    files = [path for path in paths if path.is_file() and not path.is_symlink()]
    directories = [root, *(path for path in paths if path.is_dir() and not path.is_symlink())]
    target = generator.choice(directories) / generator.choice("abcd")
    data = generator.randbytes(generator.randrange(1, 3000))
    action = generator.choice(["write", "write", "append", "overwrite", "truncate", "rename",
                               "remove", "mkdir", "rmtree", "move_directory", "chmod", "symlink"])
    if not files or action == "write":
        if not target.is_dir() and not target.is_symlink():
            target.write_bytes(data)
        return
    file, directory = generator.choice(files), generator.choice(directories)
    if action == "append":
        with open(file, "ab") as output:
            output.write(zlib.crc32(file.read_bytes()).to_bytes(4, "little") + data)
    elif action == "overwrite":
        with open(file, "r+b") as output:
            output.seek(generator.randrange(file.stat().st_size + 100))
            output.write(data)
    elif action == "truncate":
        os.truncate(file, generator.randrange(file.stat().st_size + 100))
    elif action == "rename" and not target.is_dir():
        file.replace(target)
    elif action == "remove":
        file.unlink()
    elif action == "chmod":
        file.chmod(file.stat().st_mode ^ 0o011)
    elif action == "rmtree" and directory != root:
        shutil.rmtree(directory)
    elif os.path.lexists(target):
        return
    elif action == "mkdir":
        target.mkdir()
    elif action == "symlink":
        target.symlink_to("absent")
    elif action == "move_directory" and directory not in target.parents:
        directory.rename(target)


def hold_step(step, rank):
    while True:
        is_held = rank == 0 and os.path.exists(f"../hold/{step}")
        if is_held:
            with open(f"../held/{step}", "a") as output:
                print(0, file=output)
            time.sleep(0.02)
        tidemark.contribute_value(0, tidemark.Reduction.MAXIMUM, is_held)
        tidemark.wait_barrier()
        if tidemark.get_reduction(0, tidemark.Reduction.MAXIMUM) == 0:
            return


def main():
    with tidemark.Worker() as worker:
        generator = random.Random(f"{sys.argv[1]} {worker.rank}")
        roots = [Path(f"tree-{worker.rank}"), Path("tree")]
        for root in roots:
            root.mkdir(exist_ok=True)
        for step in range(1, STEP_COUNT + 1):
            has_turn = step % int(os.environ["TIDEMARK_WORKER_COUNT"]) == worker.rank
            for root in roots[:1 + has_turn] * CHANGE_COUNT:
                change_tree(root, generator)
            if worker.rank == 0:
                print("step", step, "sum", generator.getrandbits(32), flush=True)
            hold_step(step, worker.rank)


if __name__ == "__main__":
    main()
