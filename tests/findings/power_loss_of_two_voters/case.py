"""Hosts 1 and 2 of a job with --replicas 3 and its own etcd lose power at once, and return after
5 s. The job has four hosts, and five in the control.
"""
import signal
import time

from harness import IS_CONTROL, WORK_DIRECTORY, exit_with_verdict, require_condition
from hosts import Cluster

cluster = Cluster(
    WORK_DIRECTORY,
    list(range(5 if IS_CONTROL else 4)),
    ["--replicas", 3, "--", "./worker", 10**9, 50000, 1 << 20],
)
cluster.start_nodes()
require_condition(cluster.wait_for_steps(60, 40), "the job did not start")
for host in (1, 2):
    cluster.signal_node(host, signal.SIGSTOP)
for host in (1, 2):
    cluster.power_off_host(host)
time.sleep(5)
for host in (1, 2):
    cluster.boot_host(host)
    cluster.start_node(host)
if not cluster.wait_for_steps(10, 30):
    exit_with_verdict(1, "all nodes run, but the job has made no step for 30 s")
exit_with_verdict(0, "the job continues")
