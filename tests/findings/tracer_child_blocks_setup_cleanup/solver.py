"""Terminates and awaits its children before tdm_init_worker, without and with a subprocess."""
import glob
import os
import pathlib
import signal
import subprocess
import time

import tidemark


def list_children():
    paths = glob.glob("/proc/self/task/*/children")
    return [int(word) for path in paths for word in pathlib.Path(path).read_text().split()]


def end_children():
    """Returns the number of children that remain after 20 s. psutil.wait_procs() has no timeout."""
    deadline = time.monotonic() + 20
    while (process_ids := list_children()) and time.monotonic() < deadline:
        for process_id in process_ids:
            try:
                os.kill(process_id, signal.SIGTERM)
                os.waitpid(process_id, os.WNOHANG)
            except (ChildProcessError, ProcessLookupError):
                pass
        time.sleep(0.01)
    return len(process_ids)


first_count = end_children()
subprocess.run(["true"], check=True)
second_count = end_children()
with tidemark.Worker():
    print(f"child counts {first_count} {second_count}", flush=True)
    tidemark.wait_barrier()
