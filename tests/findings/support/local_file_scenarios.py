#!/usr/bin/python3
import errno
import importlib
import mmap
import os
import shutil
import subprocess
import sys
import threading
from pathlib import Path

from two_steps import run_steps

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
    for index in range(2000):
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
    print("replacing", FILE, flush=True)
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
    sys.dont_write_bytecode = False
    sys.path.append("local")
    sys.modules.pop("parameters", None)
    Path("local/parameters.py").write_text("VALUE = 7")
    importlib.invalidate_caches()
    return importlib.import_module("parameters").VALUE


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


SCENARIOS = {
    "listed_link": (replace_link, remove_listed_links),
    "link_before_replacement": (replace_link, read_and_replace_link),
    "removal_after_test": (
        write_file,
        lambda: replace_after_command(f"if [ -f {FILE} ]; then rm {FILE}; fi"),
    ),
    "removal_in_branch": (
        write_file,
        lambda: replace_after_command(f"if [ -d {DIRECTORY} ]; then rm -f {DIRECTORY}/*; fi"),
    ),
    "removal_in_loop": (
        write_file,
        lambda: replace_after_command(f"for path in {DIRECTORY}/*; do rm -f $path; done"),
    ),
    "removal_of_other_file": (
        write_file,
        lambda: run_commands(f"if [ -f {FILE} ]; then rm {FILE} {INPUT}; fi") or INPUT.exists(),
    ),
    "append_with_tee": (write_file, append_with_tee),
    "newest_file": (write_file, find_newest_file),
    "backup_by_command": (write_file, lambda: replace_after_command(f"mv {FILE} {FILE}.old")),
    "replaced_link": (replace_link, replace_link),
    "equal_link": (replace_link, LINK.read_text),
    "removed_link": (replace_link, remove_tree),
    "link_existence": (replace_link, LINK.exists),
    "replacement_after_test": (write_file, lambda: replace_after_test()[1]),
    "existence_before_replacement": (write_file, lambda: replace_after_test()[0]),
    "rename_after_test": (write_file, rename_after_test),
    "entry_count": (write_file, lambda: len(os.listdir(DIRECTORY))),
    "output_by_variable": (lambda: os.system('printf 1 >"$SCRATCH/output"'), read_output),
    "input_by_variable": (write_file, lambda: run_commands("cat ${SCRATCH}/work/file")),
    "listing_after_command": (
        write_file,
        lambda: run_commands("cd local/work && touch ../new") + list_entries(),
    ),
    "equal_subprocess_input": (read_output, lambda: run_commands("cat local/output")),
    "redirection_then_input": (write_file, lambda: run_commands(f"echo 7 >{FILE}", f"cat <{FILE}")),
    "directory_copy": (write_file, lambda: run_commands(f"cp -r {DIRECTORY} copy", "ls copy")),
    "removal_in_sequence": (
        write_file,
        lambda: check_existence_after("sh", "-c", f"cd '{DIRECTORY}'; rm -f f* 2>/dev/null"),
    ),
    "recreated_directory": (
        write_file,
        lambda: check_existence_after("sh", "-c", f"rm -rf {DIRECTORY} && mkdir {DIRECTORY}"),
    ),
    "cached_bytecode": (import_module, import_module),
    "refill_after_script": (write_file, lambda: refill_file("sh ../cleanup.sh")),
    "offset_after_append": (write_file, append_and_get_offset),
    "large_listing": (write_frames, count_and_remove_frames),
    "equal_thread_output": (write_in_thread, FILE.read_text),
    "removal_without_shell": (write_file, lambda: check_existence_after("rm", "-f", FILE)),
    "literal_wildcard": (write_file, lambda: check_existence_after("rm", "-f", DIRECTORY / "*")),
    "skipped_removal": (
        write_file,
        lambda: check_existence_after("sh", "-c", f"rm -f x || rm -f {FILE}"),
    ),
    "removal_by_script": (write_file, lambda: check_existence_after("sh", "../cleanup.sh")),
    "existence": (write_file, FILE.exists),
    "optional_cache": (write_file, lambda: FILE.read_text() if FILE.exists() else "12345"),
    "mode_change": (write_file, lambda: FILE.chmod(0o600) if FILE.exists() else None),
    "listing": (write_file, list_entries),
    "tree_removal": (write_file, remove_tree),
    "rename": (write_file, rename_file),
    "errors": (write_file, list_errors),
    "removed_input": (INPUT.unlink, INPUT.exists),
    "temporary_directory": (DIRECTORY.mkdir, copy_input),
    "shorter_rewrite": (write_file, lambda: rewrite_file(truncates=True)),
    "signature_probe": (replace_after_probe, replace_after_probe),
    "append_offset": (write_file, get_append_offset),
    "copy_by_subprocess": (lambda: os.system("cp local/input local/output"), read_output),
    "copy_before_init": (read_output, read_output),
    "rewrite_by_subprocess": (lambda: write_with_shell(100), lambda: write_with_shell(2)),
    "unrelated_command": (write_file, lambda: list_after_command("cd local/work && touch ../new")),
    "removal_by_command": (write_file, lambda: list_after_command("rm -r local/work")),
    "partial_rewrite": (write_file, lambda: rewrite_file(truncates=False)),
    "update_or_create": (lambda: Path("local/total").write_text("12345"), update_or_create),
    "subprocess_argument": (
        lambda: subprocess.run(["sh", "-c", 'printf 1 >"$0"', "output"], cwd="local", check=True),
        read_output,
    ),
    "unnamed_output": (lambda: os.system("name=output; printf 1 >local/$name"), read_output),
    "subprocess_input": (write_file, lambda: subprocess.getoutput(f"cat {FILE} 2>/dev/null")),
    "unnamed_input": (write_file, lambda: run_commands("name=file; cat local/work/$name 2>&-")),
    "shorter_refill": (write_file, lambda: refill_file(f"rm -f {FILE}")),
    "refill_after_compound_command": (write_file, lambda: refill_file(f"true && rm -f {FILE}")),
    "mapped_increment": (increment_mapped_byte, INPUT.read_text),
}

os.environ["SCRATCH"] = os.path.abspath("local")
scenario = sys.argv[1]
is_other_rank = os.environ["TIDEMARK_RANK"] != "1"
if scenario in ("copy_before_init", "equal_subprocess_input") or (
    scenario == "copy_by_subprocess" and is_other_rank
):
    shutil.copy(INPUT, "local/output")
if scenario == "equal_thread_output" and is_other_rank:
    write_file()
if scenario == "equal_link" and is_other_rank:
    replace_link()
run_steps(*SCENARIOS[scenario])
