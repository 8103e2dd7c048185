"""Runs one subprocess in step 2, as `import h5py` does. Waits for the file "continue" in step
20."""

import os
import subprocess
import time

import tidemark

with tidemark.Worker() as worker:
    for step in range(30):
        if step == 2:
            subprocess.run(["/bin/true"], check=True)
        tidemark.wait_barrier()
        time.sleep(0.1)
        if step == 20:
            print("waiting")
            while not os.path.exists("continue"):
                time.sleep(0.02)
