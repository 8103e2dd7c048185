"""Takes a write lease on the file "input", and returns it SECONDS after another process's open().

Usage: hold_lease.py SECONDS
"""
import fcntl
import signal
import sys
import time

signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGIO])
with open("input") as file:
    fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
    print("held", flush=True)
    signal.sigwait([signal.SIGIO])
    print("recalled", flush=True)
    time.sleep(float(sys.argv[1]))
