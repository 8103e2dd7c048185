#!/usr/bin/python3
import contextlib
import os
import shutil
import sys
from pathlib import Path

from two_steps import run_steps

SOURCE = Path("local/output")
TARGET = Path("../shared/output")
scenario = sys.argv[1]


def write_total():
    SOURCE.mkdir(exist_ok=True)
    (SOURCE / "total").write_text("42")
    if scenario == "read_target_after_rename":
        shutil.move(SOURCE, TARGET)
    elif scenario == "read_target":
        shutil.copytree(SOURCE, TARGET)
        shutil.rmtree(SOURCE)
    elif scenario == "read_source_after_rename":
        with contextlib.suppress(OSError):
            os.rename(SOURCE, TARGET)


def read_total():
    try:
        return ((TARGET if "target" in scenario else SOURCE) / "total").read_text()
    except FileNotFoundError:
        return 0


run_steps(write_total, read_total)
