"""Like pkill -USR1 -x program, in a loop."""

import contextlib
import os
import signal
from pathlib import Path

while True:
    for path in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if (path / "comm").read_text() == "program\n":
                os.kill(int(path.name), signal.SIGUSR1)
