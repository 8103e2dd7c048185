"""Adds 1 to each byte of the file `counters`, under an fcntl lock."""

import fcntl
import os

descriptor = os.open("counters", os.O_RDWR)
fcntl.lockf(descriptor, fcntl.LOCK_EX)
os.pwrite(descriptor, bytes(value + 1 for value in os.read(descriptor, 4096)), 0)
