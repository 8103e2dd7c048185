"""What other programs do in the directories of programs/random_solver.py.

The solver never discards the bytes that they write, so only a rollback can.
"""

import itertools
import os
import shutil

from sandbox import SHARED_DIRECTORY, hosts

WORK_DIRECTORY = SHARED_DIRECTORY / "work"
MOVED_PATH = SHARED_DIRECTORY / "moved"


class OutsidePrograms:
    def __init__(self, generator):
        self.generator = generator
        self.tags = (f"<foreign {index}>\n".encode() for index in itertools.count())
        # The tag that each path must contain.
        self.expected_tags = {}

    def list_damaged_paths(self):
        return [str(path) for path, tag in self.expected_tags.items()
                if not path.is_file() or tag not in path.read_bytes()]

    def append_tag(self, path):
        self.expected_tags[path] = next(self.tags)
        with open(path, "ab") as output:
            output.write(self.expected_tags[path])
        os.chown(path, hosts.NOBODY_ID, hosts.NOBODY_ID)

    def remove_file(self, path):
        del self.expected_tags[path]
        path.unlink()

    def remove_files(self):
        for path in list(self.expected_tags):
            self.remove_file(path)

    def add_file(self):
        """Uses no name of the job, which must therefore end with status 0."""
        directories = [WORK_DIRECTORY, WORK_DIRECTORY / "tree", *self.list_newest("results/*", 2),
                       *WORK_DIRECTORY.glob("results")]
        directory = self.generator.choice([path for path in directories if path.is_dir()])
        self.append_tag(directory / f"foreign-{len(self.expected_tags)}")

    def list_newest(self, pattern, count):
        """Only the paths that end with a number count."""
        numbers = {path: path.name.rpartition("-")[2] for path in WORK_DIRECTORY.glob(pattern)}
        return sorted((path for path in numbers if numbers[path].isdigit()),
                      key=lambda path: int(numbers[path]))[-count:]

    def select_job_file(self):
        return self.generator.choice([WORK_DIRECTORY / "shared.log", WORK_DIRECTORY / "rank-1.log",
                                      *self.list_newest("results/*/step-*", 2)])

    # Each of the following conflicts with the job, and returns its inverse.

    def append_to_file(self):
        path = self.select_job_file()
        self.append_tag(path)
        return lambda: path.write_bytes(
            path.read_bytes().replace(self.expected_tags.pop(path), b""))

    def replace_file(self):
        path = self.select_job_file()
        path.rename(MOVED_PATH)
        self.append_tag(path)

        def restore_file():
            self.remove_file(path)
            MOVED_PATH.rename(path)
        return restore_file

    def reuse_removed_name(self):
        steps = [int(path.name.partition("-")[2]) for path in self.list_newest("restart-*", 1)]
        path = WORK_DIRECTORY / f"restart-{max(steps, default=0) - 2}"
        self.append_tag(path)
        return lambda: self.remove_file(path)

    def reuse_directory_path(self):
        """Another run takes the place of the directory `results`."""
        directory = WORK_DIRECTORY / "results"
        directory.rename(MOVED_PATH)
        shutil.copytree(MOVED_PATH, directory)
        for path in [directory, *directory.rglob("*")]:
            os.chown(path, hosts.NOBODY_ID, hosts.NOBODY_ID)
        paths = self.list_newest("results/*/step-*", 2)
        for path in paths:
            self.append_tag(path)

        def restore_directory():
            for path in paths:
                self.remove_file(path)
            shutil.rmtree(directory)
            MOVED_PATH.rename(directory)
        return restore_directory
