import signal
import subprocess
import sys

import tidemark

SIGNALS = (signal.SIGALRM, signal.SIGXCPU, signal.SIGPIPE, signal.SIGUSR1)
handled_signals = []

with tidemark.Worker():
    for signal_number in SIGNALS:
        signal.signal(signal_number, lambda number, _: handled_signals.append(number))
    if sys.argv[1] != "control":
        subprocess.run(["true"], check=True)
    for signal_number in SIGNALS:
        signal.raise_signal(signal_number)
    print("handled:", *(signal.Signals(number).name for number in handled_signals))
