"""Three hosts with their own etcd. One crashes, the job recovers, and the host returns. A second
one crashes while the returned node's etcd member is promoted, and is started again too. In the
control, the second crash comes 5 s later. The first reply from the new member's client port
marks the start of the promotion. A pause of the returned node for 0.2 s then delays the
promotion.
"""
import contextlib
import shutil
import signal
import socket
import struct
import time

from harness import (
    IS_CONTROL,
    Job,
    PROGRAM,
    exit_with_verdict,
    get_elapsed_time,
    list_descendants,
    require_condition,
    send_signal,
    wait_until,
)

require_condition(shutil.which("etcd"), "etcd is not in PATH")
ETCD_CLIENT_PORT = 7462


def wait_for_client_reply(packet_socket, timeout):
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        with contextlib.suppress(TimeoutError):
            packet, address = packet_socket.recvfrom(200)
            is_tcp_from_host = (
                address[2] != socket.PACKET_OUTGOING
                and packet[12:14] == b"\x08\x00"
                and packet[23] == socket.IPPROTO_TCP
            )
            if (
                is_tcp_from_host
                and struct.unpack("!H", packet[34:36])[0] == ETCD_CLIENT_PORT
                and len(packet) > 100
            ):
                return True
    return False


def wait_for_progress(timeout):
    line_count = len(job.lines)
    return wait_until(lambda: len(job.lines) >= line_count + 2, timeout)


round_count = 0
while get_elapsed_time() < (30 if IS_CONTROL else 88):
    round_count += 1
    job = Job(f"job-{round_count}")
    job.define_nodes(job.create_network(3), [], [PROGRAM])
    job.start_nodes()
    job.wait_for_line("step 30")
    job.kill_nodes(2)
    require_condition(wait_for_progress(40), "no recovery from a single crash")
    second_pids = [job.get_node_pid(1)] + list_descendants(job.get_node_pid(1))
    with socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(3)) as packet_socket:
        packet_socket.bind((f"veth{job.namespace_pids[2]}", 3))
        packet_socket.settimeout(0.5)
        job.start_node(2)
        require_condition(
            wait_for_client_reply(packet_socket, 30), "the new etcd member never answered"
        )
    send_signal(job.get_node_pid(2), signal.SIGSTOP)
    time.sleep(0.2)
    if IS_CONTROL:
        send_signal(job.get_node_pid(2), signal.SIGCONT)
        time.sleep(5)
    for pid in second_pids:
        send_signal(pid, signal.SIGKILL)
    send_signal(job.get_node_pid(2), signal.SIGCONT)
    time.sleep(0.5)
    job.start_node(1)
    if not wait_for_progress(70):
        job.print_messages(5)
        exit_with_verdict(
            1,
            (
                f"round {round_count}: no step for 70 s, although all nodes were started again; "
                f"statuses {[process.poll() for process in job.processes.values()]}"
            ),
        )
    job.stop_job()
    shutil.rmtree(job.directory, ignore_errors=True)
exit_with_verdict(0, f"the jobs survived {round_count} rounds")
