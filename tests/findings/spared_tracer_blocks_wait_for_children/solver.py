"""Rank 1 kills and awaits its direct children. The child of its shell command continues."""
import os
import subprocess
import sys

import psutil
import tidemark

with tidemark.Worker(restartable=True):
    if os.environ["TIDEMARK_RANK"] == "1":
        helper = subprocess.Popen(
            "sleep 600 >/dev/null 2>&1 & echo; wait", shell=True, stdout=subprocess.PIPE)
        assert helper.stdout is not None
        helper.stdout.readline()
        children = psutil.Process().children(recursive=sys.argv[1] == "control")
        for child in children:
            child.kill()
        open("killed", "w").close()
        psutil.wait_procs(children)
    tidemark.wait_barrier()
