#!/usr/bin/python3
"""Rank 1 opens a file whose path exceeds PATH_MAX, and reads it after a failure."""
import os
import signal
import sys
from pathlib import Path

from two_steps import run_steps

PATH = Path("inputs/first\ninput" if sys.argv[1] == "newline" else "inputs/first input")
files = []


def open_input():
    for _ in range(17):
        os.mkdir("a" * 255)
        os.chdir("a" * 255)
    PATH.parent.mkdir()
    PATH.write_text("42")
    files.append(PATH.open())
    # The next commit takes a checkpoint.
    signal.alarm(0)


run_steps(open_input, lambda: files[0].read())
