#!/usr/bin/python3
import sys

import numpy as np
from two_steps import run_steps


def read_input():
    return bytes(np.memmap("local/input", mode=sys.argv[1])).decode()


run_steps(read_input, read_input)
