"""Short jobs of driver.py, which end after a number of faults instead of a duration."""

import json
import os
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

BINARY_DIRECTORY = os.environ["TIDEMARK_BINARY_DIRECTORY"]
FAULT_COUNT = 4


class RecordedTest(unittest.TestCase):
    def check_job(self, profile, seed):
        directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        process = subprocess.run(
            ["setpriv", "--pdeathsig=KILL", sys.executable, "driver.py",
             f"{BINARY_DIRECTORY}/recorded_workload", directory, profile, str(seed),
             "duration=900", f"max_fault_count={FAULT_COUNT}"],
            env=dict(os.environ, PATH=f"{BINARY_DIRECTORY}:{os.environ['PATH']}:/usr/sbin:/sbin"),
            stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        logs = [path.read_text()[-6000:] for path in directory.glob("*/job.log")]
        self.assertEqual(process.returncode, 0, "\n".join([process.stdout, *logs]))
        result = json.loads((directory / "results.jsonl").read_text())
        self.assertEqual(sum(result["faults"].values()), FAULT_COUNT, result)
        self.assertGreater(result["checks"]["events"], 0, result)

    def test_default_settings_keep_all_promises(self):
        self.check_job("default", seed=1)
