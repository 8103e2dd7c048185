"""Starts ./program as a local job, with the run directory ./run."""

import os
import subprocess


def start_job(timeout_seconds, node_count, program_arguments, options=(), timeout_signal="KILL"):
    """Returns the launcher, whose `stdout` also has the standard error."""
    command = ["timeout", "-s", timeout_signal, str(timeout_seconds), "tidemark", "run",
               "--nodes", str(node_count), "--run-directory", "run",
               "--checkpoint-directory", os.getcwd(), *options,
               "--", "./program", *program_arguments]
    return subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE,
                            stderr=subprocess.STDOUT, text=True)
