"""Runs pairs of functions on files, each pair in its own directory below TMPDIR.

The first function runs in step 2, and the second in step 4. The variant `commands` selects the
pairs with a subprocess or a thread, whose interval ends with a checkpoint, and `calls` the others.
"""

import contextlib
import errno
import importlib.util
import mmap
import os
import shutil
import subprocess
import sys
import threading
from pathlib import Path

VARIANT = RANK = None
INPUT = Path("local/input")
DIRECTORY = Path("local/work")
FILE = DIRECTORY / "file"
LINK = DIRECTORY / "link"


def write_file():
    DIRECTORY.mkdir()
    FILE.write_text("12345")


def list_entries():
    return " ".join(sorted(os.listdir("local")))


def remove_tree():
    shutil.rmtree(DIRECTORY)
    return list_entries()


def rename_file():
    FILE.rename("local/renamed")
    return f"{FILE.exists()} {os.path.getsize('local/renamed')}"


def list_errors():
    errors = []
    for function in (lambda: FILE.touch(exist_ok=False), DIRECTORY.mkdir, DIRECTORY.rmdir):
        try:
            function()
        except OSError as error:
            errors.append(errno.errorcode[error.errno])
    return " ".join(errors)


def copy_input():
    shutil.copy(INPUT, FILE)
    return FILE.read_text()


def rewrite_file(truncates):
    with open(os.open(FILE, os.O_RDWR | os.O_CREAT), "r+b", buffering=0) as file:
        file.write(b"7")
        # As in libgfortran, only a file with further bytes is truncated.
        if truncates and os.fstat(file.fileno()).st_size > 1:
            file.truncate()
    return FILE.read_text()


def refill_file(command):
    os.system(command)
    return rewrite_file(truncates=False)


def replace_after_probe():
    """Makes the calls of netCDF-C 4.10."""
    descriptor = os.open(INPUT, os.O_RDONLY)
    signature = os.pread(descriptor, min(os.fstat(descriptor).st_size, 8), 0)
    os.close(descriptor)
    os.close(os.open(INPUT, os.O_RDWR))
    with INPUT.open("w+") as file:
        file.write("1234567890")
    return signature.decode()


def get_append_offset():
    with FILE.open("a") as file:
        return file.tell()


def update_or_create():
    try:
        file = open("local/total", "r+")
    except FileNotFoundError:
        file = open("local/total", "w+")
    with file:
        return file.read()


def write_with_shell(value):
    os.system(f"printf {value} >local/output")
    return read_output()


def read_output():
    return Path("local/output").read_text() if os.path.exists("local/output") else "absent"


def list_after_command(command):
    os.system(command)
    return f"{list_entries()} {FILE.exists()}"


def increment_mapped_byte():
    with INPUT.open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[0] += 1


def append_and_get_offset():
    with FILE.open("ab", buffering=0) as file:
        file.write(b"67")
        return file.tell()


def write_frames():
    DIRECTORY.mkdir()
    for index in range(1200):
        (DIRECTORY / f"frame_{index:06}.dat").write_text("1")


def count_and_remove_frames():
    with os.scandir(DIRECTORY) as entries:
        next(entries)
    names = os.listdir(DIRECTORY)
    return f"{len(names)} {len(set(names))} {remove_tree()}"


def write_in_thread():
    thread = threading.Thread(target=write_file)
    thread.start()
    thread.join()


def check_existence_after(*arguments):
    subprocess.run(arguments, check=True)
    return FILE.exists()


def replace_after_test():
    did_exist = FILE.exists()
    print("rank", RANK, "replaces", FILE, flush=True)
    Path("local/temporary").write_text("7")
    os.replace("local/temporary", FILE)
    return did_exist, FILE.read_text()


def rename_after_test():
    if FILE.exists():
        FILE.rename("local/renamed")
    return list_entries()


def run_commands(*commands):
    """Returns the output of the last command."""
    return [subprocess.getoutput(command) for command in commands][-1]


def import_module():
    Path("local/parameters.py").write_text("VALUE = 7")
    specification = importlib.util.spec_from_file_location("parameters", "local/parameters.py")
    module = importlib.util.module_from_spec(specification)
    omits_bytecode, sys.dont_write_bytecode = sys.dont_write_bytecode, False
    specification.loader.exec_module(module)
    sys.dont_write_bytecode = omits_bytecode
    return module.VALUE, list_entries()


def replace_link():
    DIRECTORY.mkdir(exist_ok=True)
    if LINK.exists():
        LINK.unlink()
    LINK.symlink_to("../input")
    return LINK.read_text()


def remove_listed_links():
    for path in DIRECTORY.iterdir():
        if path.is_file() or path.is_symlink():
            path.unlink()
    DIRECTORY.rmdir()
    return list_entries()


def read_and_replace_link():
    contents = LINK.read_text() if LINK.exists() else "absent"
    replace_link()
    return contents


def replace_after_command(command):
    os.system(command)
    FILE.write_text("7")
    return FILE.read_text()


def append_with_tee():
    append_and_get_offset()
    return run_commands(f"echo 8 | tee -a {FILE}")


def find_newest_file():
    return max(DIRECTORY.iterdir(), key=os.path.getmtime).name


def keep_state():
    pass


def count_entries():
    return len(os.listdir(DIRECTORY))


def write_linked_files():
    write_file()
    os.link(FILE, "local/alias")
    os.mkfifo("local/fifo")
    Path("local/private").write_text("8")
    os.chmod("local/private", 0)
    os.utime(FILE, (1, 2))
    DIRECTORY.chmod(0o500)


def use_linked_files():
    modification_time = FILE.stat().st_mtime
    Path("local/alias").write_text("7")
    modes = [oct(path.lstat().st_mode) for path in sorted(Path("local").iterdir())]
    os.chmod("local/private", 0o600)
    return modification_time, FILE.read_text(), modes, Path("local/private").read_text()


CALL_SCENARIOS = {
    "listed_link": (replace_link, remove_listed_links),
    "link_before_replacement": (replace_link, read_and_replace_link),
    "replaced_link": (replace_link, replace_link),
    "removed_link": (replace_link, remove_tree),
    "link_existence": (replace_link, LINK.exists),
    "newest_file": (write_file, find_newest_file),
    "replacement_after_test": (write_file, replace_after_test),
    "rename_after_test": (write_file, rename_after_test),
    "entry_count": (write_file, count_entries),
    "offset_after_append": (write_file, append_and_get_offset),
    "large_listing": (write_frames, count_and_remove_frames),
    "optional_cache": (write_file, lambda: FILE.read_text() if FILE.exists() else "absent"),
    "mode_change": (write_file, lambda: (FILE.chmod(0o600), FILE.stat().st_mode)),
    "tree_removal": (write_file, remove_tree),
    "rename": (write_file, rename_file),
    "errors": (write_file, list_errors),
    "removed_input": (INPUT.unlink, INPUT.exists),
    "truncated_input": (lambda: os.truncate(INPUT, 1), INPUT.read_text),
    "renamed_directory": (lambda: (write_file(), DIRECTORY.rename("local/moved")),
                          Path("local/moved/file").read_text),
    "temporary_directory": (DIRECTORY.mkdir, copy_input),
    "shorter_rewrite": (write_file, lambda: rewrite_file(truncates=True)),
    "partial_rewrite": (write_file, lambda: rewrite_file(truncates=False)),
    "signature_probe": (replace_after_probe, replace_after_probe),
    "append_offset": (write_file, get_append_offset),
    "update_or_create": (lambda: Path("local/total").write_text("12345"), update_or_create),
    "cached_bytecode": (import_module, import_module),
}

COMMAND_SCENARIOS = {
    "hard_links_and_modes": (write_linked_files, use_linked_files),
    "mapped_increment": (increment_mapped_byte, INPUT.read_text),
    "thread_output": (write_in_thread, FILE.read_text),
    "removal_after_test": (
        write_file, lambda: replace_after_command(f"if [ -f {FILE} ]; then rm {FILE}; fi")),
    "removal_in_loop": (
        write_file,
        lambda: replace_after_command(f"for path in {DIRECTORY}/*; do rm -f $path; done")),
    "append_with_tee": (write_file, append_with_tee),
    "backup_by_command": (write_file, lambda: replace_after_command(f"mv {FILE} {FILE}.old")),
    "directory_copy": (write_file, lambda: run_commands(f"cp -r {DIRECTORY} copy", "ls copy")),
    "removal_without_shell": (write_file, lambda: check_existence_after("rm", "-f", FILE)),
    "skipped_removal": (
        write_file, lambda: check_existence_after("sh", "-c", f"rm -f x || rm -f {FILE}")),
    "copy_by_subprocess": (lambda: os.system("cp local/input local/output"), read_output),
    "rewrite_by_subprocess": (lambda: write_with_shell(100), lambda: write_with_shell(2)),
    "unrelated_command": (write_file, lambda: list_after_command("cd local/work && touch ../new")),
    "removal_by_command": (write_file, lambda: list_after_command("rm -r local/work")),
    "earlier_removal": (lambda: (write_file(), os.system(f"rm {FILE}")), count_entries),
    "unnamed_output": (lambda: os.system("name=output; printf 1 >local/$name"), read_output),
    "unnamed_input": (write_file, lambda: run_commands("name=file; cat local/work/$name")),
    "shorter_refill": (write_file, lambda: refill_file(f"true && rm {FILE}")),
    "copy_before_init": (keep_state, Path("local/copy").read_text),
}


def visit_scenarios():
    """Yields the name and the functions of each scenario, in its directory."""
    for name, functions in (COMMAND_SCENARIOS if VARIANT == "commands" else CALL_SCENARIOS).items():
        directory = Path(os.environ["TMPDIR"], VARIANT, name)
        directory.mkdir(parents=True, exist_ok=True)
        with contextlib.chdir(directory):
            yield name, functions


def prepare_process():
    for _ in visit_scenarios():
        INPUT.parent.mkdir(exist_ok=True)
        INPUT.write_text("42")
        shutil.copy(INPUT, "local/copy")


def run_step(step):
    if step == 2:
        for _, (first_function, _) in visit_scenarios():
            first_function()
    if step == 4:
        for name, (_, second_function) in visit_scenarios():
            print("rank", RANK, name, second_function())
