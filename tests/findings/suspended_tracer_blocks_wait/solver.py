"""Rank 1 sends SIGSTOP and then SIGKILL to all its children, and awaits its subprocess."""
import os
import subprocess
import sys

import psutil
import tidemark

with tidemark.Worker():
    if os.environ["TIDEMARK_RANK"] == "1":
        helper = subprocess.Popen(["sleep", "600"])
        children = psutil.Process().children(recursive=True)
        if sys.argv[1] != "control":
            for child in children:
                child.suspend()
        for child in children:
            child.kill()
        open("killed", "w").close()
        print("helper status", helper.wait(), flush=True)
        subprocess.run(["true"], check=True)
    tidemark.wait_barrier()
