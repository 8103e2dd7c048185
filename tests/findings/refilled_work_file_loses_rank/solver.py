#!/usr/bin/python3
import mmap
import os
import sys

from two_steps import run_steps


def rewrite_file():
    if sys.argv[1] == "subprocess":
        os.system("rm -f local/work")
    with open(os.open("local/work", os.O_RDWR | os.O_CREAT), "r+b", buffering=0) as file:
        if sys.argv[1] == "subprocess":
            file.write(b"42")
            return os.pread(file.fileno(), 2, 0).decode()
        file.truncate(0)
        file.truncate(2)
        with mmap.mmap(file.fileno(), 2) as mapping:
            mapping[:] = b"42"
            return mapping[:].decode()


run_steps(rewrite_file, rewrite_file)
