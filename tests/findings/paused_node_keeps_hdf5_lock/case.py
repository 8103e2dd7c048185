"""Rank 1 has a NetCDF-4 file open when its host is paused. Its successor closes the file, and rank
0 then opens it. The control kills the node instead.
"""
import signal

from harness import IS_CONTROL, WORK_DIRECTORY, exit_with_verdict, require_condition, write_text
from hosts import Cluster

arguments = ["--membership-directory", "membership", "--", "./program"]
cluster = Cluster(WORK_DIRECTORY, [0, 1, 2], arguments, is_echoing=True)
cluster.start_nodes()
require_condition(cluster.wait_for_output("ready", 40), "the job did not start")
cluster.signal_node(1, signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
write_text("continue")
require_condition(cluster.wait_for_output("result: ", 40), "rank 0 printed no result")
if cluster.wait_for_output("result: No error", 0):
    exit_with_verdict(0, "rank 0 has opened the file")
exit_with_verdict(1, "rank 0 cannot open a file that rank 1 has closed")
