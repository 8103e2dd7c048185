#!/usr/bin/env python3
"""Runs one job under faults, and checks its record. Usage: driver.py WORKLOAD OUTPUT_DIRECTORY
TAG+TAG SEED [key=value ...]
"""
import collections
import glob
import json
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import threading
import time

from checker import Checker
from settings import choose_settings

if os.environ.get("CHECKER_IS_ISOLATED") != "1":
    os.environ.update(CHECKER_IS_ISOLATED="1", PYTHONDONTWRITEBYTECODE="1")
    os.execvp(
        "unshare",
        [
            "unshare",
            "--pid",
            "--net",
            "--mount",
            "--fork",
            "--kill-child",
            "--mount-proc",
            "bash",
            "-c",
            'ip link set lo up; "$@"; exit $?',
            "isolate",
            sys.executable,
            *sys.argv,
        ],
    )

workload, output_directory, profile, seed = (
    os.path.abspath(sys.argv[1]),
    os.path.abspath(sys.argv[2]),
    sys.argv[3],
    int(sys.argv[4]),
)
tags, generator = set(profile.split("+")), random.Random(seed)
directory = f"{output_directory}/scratch"


def get_time():
    return time.monotonic_ns() // 1000


def run_shell(command):
    subprocess.run(command, shell=True, check=True)


job = choose_settings(profile, seed, generator, sys.argv[5:])
node_count = job["nodes"] + job["spares"]
namespace_pids = []


def create_network():
    """Each node gets a network namespace, which the launcher enters in place of ssh."""
    run_shell(
        "ip link add bridge0 type bridge && ip addr add 10.201.0.200/24 dev bridge0 && ip link set"
        " bridge0 up"
    )
    for node in range(node_count):
        pid = subprocess.Popen(["unshare", "-n", "sleep", "3600"]).pid
        while os.readlink(f"/proc/{pid}/ns/net") == os.readlink("/proc/self/ns/net"):
            time.sleep(0.005)
        namespace_pids.append(pid)
        run_shell(
            f"ip link add veth{node} type veth peer name eth0 netns {pid} && ip link set"
            f' veth{node} master bridge0 up && nsenter -t {pid} -n sh -c "ip link set lo up && ip'
            f' addr add 10.201.0.{node + 1}/24 dev eth0 && ip link set eth0 up"'
        )
        if "slow" in tags:
            run_shell(
                f"nsenter -t {pid} -n tc qdisc add dev eth0 root tbf burst 32k latency 100ms rate"
                f" {generator.choice([60, 200, 500])}mbit"
            )
    with open(directory + "/enter", "w") as file:
        cases = "".join(
            f"10.201.0.{node + 1}) pid={pid};; " for node, pid in enumerate(namespace_pids)
        )
        file.write(
            f"while :; do case $1 in {cases}*) shift; continue;; esac; break; done; shift; exec"
            ' nsenter -t $pid -n sh -c "$*"\n'
        )


def drop_packets(links):
    for node, pid in enumerate(namespace_pids):
        rules = "".join(
            f"ip saddr 10.201.0.{source + 1} drop; "
            for source, destination in links
            if destination == node
        )
        subprocess.run(
            ["nsenter", "-t", str(pid), "-n", "nft", "-f", "-"],
            text=True,
            check=True,
            input=(
                "flush ruleset\ntable ip faults { chain input { type filter hook input priority 0;"
                " %s }; }\n"
            )
            % rules,
        )


def get_node_pid(node):
    return int(open(f"{directory}/run/node-{node}.pid").read())


def send_signal(pid, number):
    try:
        os.kill(pid, number)
    except ProcessLookupError:
        pass


def get_status():
    try:
        return json.loads(
            subprocess.run(
                [
                    "tidemark",
                    "status",
                    "--json",
                    "--timeout",
                    "3",
                    "--run-directory",
                    directory + "/run",
                ],
                capture_output=True,
                text=True,
                timeout=20,
            ).stdout
        )
    except (ValueError, subprocess.TimeoutExpired):
        return {}


def read_last_lines(path, size=600):
    with open(path, "rb") as file:
        file.seek(max(0, os.path.getsize(path) - size))
        return [line.split() for line in file.read().decode(errors="replace").split("\n")[1:-1]]


highest_step = 0


def get_step():
    global highest_step
    highest_step = max(
        [highest_step]
        + [
            int(words[5])
            for path in glob.glob(directory + "/history/*.log")
            for words in read_last_lines(path)
        ]
    )
    return highest_step


def wait_until(predicate, timeout, interval=0.02):
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        if launcher.poll() is not None or predicate():
            return True
        time.sleep(interval)
    return False


def wait_for_steps(count):
    for _ in range(count):
        step = get_step()
        if not wait_until(lambda: get_step() > step, 75):
            return False
    return True


def is_healthy():
    status = get_status()
    return status.get("replication", {}).get("state") == "healthy" and all(
        node["state"] == "member" for node in status["nodes"]
    )


def write_log(text):
    log_file.write(f"{get_time()} {text}\n")


def kill_worker(max_wait_seconds=0.5):
    """Half of the kills wait for a chosen kind of event as the rank's last one."""
    path = generator.choice(sorted(glob.glob(directory + "/history/*.log")))
    kind = generator.choice(
        [
            None,
            None,
            None,
            "commit",
            "arrived",
            "output",
            "write",
            "map",
            "signal",
            "allocate",
            "request",
        ]
    )
    wait_until(
        lambda: kind is None or any(words[7] == kind for words in read_last_lines(path, 200)[-1:]),
        max_wait_seconds,
        0.0002,
    )
    for words in read_last_lines(path)[-1:]:
        try:
            if os.readlink(f"/proc/{words[0]}/exe") == workload:
                write_log(
                    f"### kill worker {words[0]} of {os.path.basename(path)} after {words[7]}"
                )
                send_signal(int(words[0]), signal.SIGKILL)
        except OSError:
            pass


def restart_node(node, pid):
    wait_until(lambda: not os.path.exists(f"/proc/{pid}"), 20)
    for _ in range(5):
        time.sleep(0.2)
        if launcher.poll() is None:
            subprocess.run(
                [
                    "tidemark",
                    "restart",
                    "--run-directory",
                    directory + "/run",
                    "--node-index",
                    str(node),
                ],
                stdout=log_file,
                stderr=log_file,
                timeout=60,
            )
        if wait_until(
            lambda: get_node_pid(node) != pid and os.path.exists(f"/proc/{get_node_pid(node)}"), 3
        ):
            return


def inject_fault():
    kinds = (
        ["kill_node"] * 3
        + ["kill_worker"] * 4
        + ["terminate_node", "short_pause", "long_pause", "pause_worker"]
    )
    kinds += (
        ["isolate", "isolate", "cut_link", "short_isolate", "reset"] if "network" in tags else []
    )
    kinds += ["kill_two_nodes"] * 3 if job["replicas"] == 3 else []
    kind = "kill_worker" if "workers" in tags else generator.choice(kinds)
    node, other = generator.sample(range(node_count), 2)
    fault = dict(kind=kind, node=node, start=get_time(), end=1 << 62)
    job["faults"].append(fault)
    write_log(f"### {kind} node={node} other={other}")
    pid, other_pid = get_node_pid(node), get_node_pid(other)
    if kind in ("kill_node", "terminate_node", "kill_two_nodes"):
        send_signal(-pid, signal.SIGTERM if kind == "terminate_node" else signal.SIGKILL)
        if kind == "kill_two_nodes":
            time.sleep(generator.choice([0, 0, 0.02, 0.1, 0.3]))
            send_signal(-other_pid, signal.SIGKILL)
    elif kind == "kill_worker":
        kill_worker()
    elif kind in ("short_pause", "long_pause"):
        send_signal(-pid, signal.SIGSTOP)
        time.sleep(
            generator.uniform(0.05, 1) if kind == "short_pause" else generator.uniform(1.7, 3.5)
        )
        send_signal(-pid, signal.SIGCONT)
    elif kind == "pause_worker":
        for words in read_last_lines(generator.choice(glob.glob(directory + "/history/*.log")))[
            -1:
        ]:
            send_signal(int(words[0]), signal.SIGSTOP)
            time.sleep(generator.uniform(0.05, 1))
            send_signal(int(words[0]), signal.SIGCONT)
    elif kind == "reset":
        subprocess.run(
            [
                "nsenter",
                "-t",
                str(namespace_pids[node]),
                "-n",
                "ss",
                "-K",
                "dst",
                f"10.201.0.{other + 1}",
            ],
            capture_output=True,
        )
    else:
        peers = (
            [other] if kind == "cut_link" else [peer for peer in range(node_count) if peer != node]
        )
        drop_packets(
            [(node, peer) for peer in peers]
            + [(peer, node) for peer in peers if generator.random() < 0.8]
        )
        time.sleep(
            generator.uniform(0.05, 1) if kind == "short_isolate" else generator.uniform(1.7, 4)
        )
        drop_packets([])
    if "second" in tags:
        for _ in range(generator.randrange(3)):
            time.sleep(generator.choice([0.005, 0.02, 0.06, 0.15, 0.4]) * generator.random())
            job["faults"].append(dict(kind="kill_worker", start=get_time(), end=get_time()))
            kill_worker()
    if kind in ("kill_node", "terminate_node", "kill_two_nodes"):
        if (
            generator.random() < 0.5
            and node_count - 1 - (kind == "kill_two_nodes") >= 2
            and not wait_for_steps(2)
        ):
            return False
        restart_node(node, pid)
        if kind == "kill_two_nodes":
            restart_node(other, other_pid)
    if (
        not wait_for_steps(2)
        or (kind not in ("kill_worker", "pause_worker") and not wait_until(is_healthy, 90, 0.3))
        or not wait_for_steps(1)
    ):
        return False
    fault["end"] = get_time()
    return True


os.makedirs(directory, exist_ok=True)
run_shell(f"mount -t tmpfs -o mode=700,size=6g tmpfs {directory}")
for name in ("history", "run", "tmp", "store"):
    os.mkdir(f"{directory}/{name}", 0o700)
checkpoint_directory = f"{output_directory}/checkpoints"
os.makedirs(checkpoint_directory, exist_ok=True)
os.environ.update(TMPDIR=directory + "/tmp", HOME=directory)
log_file = open(directory + "/job.log", "a", 1)
command = [
    "tidemark",
    "run",
    "--workers",
    job["workers"],
    "--spares",
    job["spares"],
    "--replicas",
    job["replicas"],
    "--restart",
    job["restart"],
    "--run-directory",
    directory + "/run",
    "--report",
    directory + "/report.json",
    "--checkpoint-directory",
    checkpoint_directory,
]
if "network" in tags:
    create_network()
    command += [
        "--hosts",
        ",".join(f"10.201.0.{node + 1}" for node in range(node_count)),
        "--ssh-command",
        f"sh {directory}/enter",
        "--membership-directory",
        directory + "/store",
    ]
else:
    command += ["--nodes", job["nodes"]]
if "loss" in tags:
    # Each lost packet delays one connection, so messages overtake each other on different paths.
    subprocess.run(
        ["nft", "-f", "-"],
        text=True,
        check=True,
        input=(
            "table ip loss { chain input { type filter hook input priority 0; "
            "meta length gt 60 numgen random mod 10000 lt %d drop; }; }"
        )
        % generator.choice([10, 30, 100]),
    )
for tag, arguments in dict(
    replay=["--replication", "replay"],
    strips=["--replication", "replay"],
    exclusive=["--replication", "replay", "--exclusive-pages"],
    predict=["--predict-diffs", "always"],
    plain=["--failure-timeout", 2],
    unavailable=["--unavailable-timeout", 3],
    checkpoints=["--max-replay-time", generator.choice([0.3, 1, 3])],
    races=["--check-races"],
).items():
    command += arguments if tag in tags else []
command += ["--memory-limit", f'{job["memory_mib"]}M'] if job["memory_mib"] else []
command = [
    str(word)
    for word in command
    + ["--", workload, directory + "/history"]
    + [f"{key}={value}" for key, value in job["options"].items()]
]
write_log("### " + " ".join(command))
launcher = subprocess.Popen(
    command,
    stdin=subprocess.DEVNULL,
    stdout=open(directory + "/stdout.txt", "w"),
    stderr=subprocess.PIPE,
    text=True,
    errors="replace",
)
threading.Thread(
    target=lambda: [write_log(line.rstrip()) for line in launcher.stderr], daemon=True
).start()

findings, deadline = [], time.monotonic() + job["duration"]
is_progressing = wait_until(
    lambda: len(glob.glob(directory + "/history/*.log")) == job["workers"], 60, 0.002
) and ("early" in tags or wait_for_steps(2))
while (is_progressing and launcher.poll() is None and time.monotonic() < deadline
       and len(job["faults"]) < job["max_fault_count"]):
    time.sleep(generator.uniform(0, 0.15 if "early" in tags and not job["faults"] else 1))
    if "unavailable" in tags:
        job["faults"].append(dict(kind="kill_node", start=get_time(), end=1 << 62))
        send_signal(-get_node_pid(generator.randrange(2)), signal.SIGKILL)
        is_progressing = wait_until(lambda: False, 40)
    elif "storm" in tags:
        # At most 3 kills per step, so that no rank exceeds the limit of 8 restarts without a
        # commit.
        job["faults"].append(dict(kind="storm", start=get_time(), end=1 << 62))
        while is_progressing and launcher.poll() is None and time.monotonic() < deadline:
            for _ in range(generator.randrange(1, 4)):
                time.sleep(generator.uniform(0, 0.15))
                job["faults"].append(dict(kind="kill_worker", start=get_time(), end=get_time()))
                kill_worker(0.02)
            is_progressing = wait_for_steps(1)
    elif "notices" in tags:
        wait_until(lambda: False, 200)
    elif "quiet" in tags or ("plain" in tags and len(job["faults"]) >= 2):
        is_progressing = wait_for_steps(1)
    elif launcher.poll() is None:
        is_progressing = inject_fault()
open(directory + "/history/stop", "w").close()
if is_progressing and "late" in tags:
    wait_until(
        lambda: any(
            words[7] in ("final", "done")
            for path in glob.glob(directory + "/history/*.log")
            for words in read_last_lines(path, 6000)
        ),
        20,
        0.001,
    )
    job["faults"].append(dict(kind="late_kill", start=get_time(), end=1 << 62))
    write_log("### late kill")
    (
        kill_worker()
        if generator.random() < 0.5
        else send_signal(-get_node_pid(generator.randrange(node_count)), signal.SIGKILL)
    )
if not is_progressing or not wait_until(lambda: False, 120):
    findings.append("HANG: no progress, or no return to a healthy state")
    write_log(f"### status {json.dumps(get_status())}")
    write_log(
        subprocess.run(
            ["ps", "-eLo", "pid,ppid,stat,wchan:20,pcpu,comm"], capture_output=True, text=True
        ).stdout
    )
    if os.environ.get("CHECKER_HANG_COMMAND"):
        subprocess.run(
            os.environ["CHECKER_HANG_COMMAND"], shell=True, stdout=log_file, stderr=log_file
        )
    launcher.kill()
time.sleep(0.2)
log_text = open(directory + "/job.log").read()
job["is_finished"] = launcher.poll() == 0 or (
    "plain" in tags
    and launcher.poll() == 1
    and bool(re.search(r"tidemark: .*was lost, and is not restartable", log_text))
)
# A start in main under automatic restart is unverified. The record must still be correct.
job["is_finished"] |= (
    bool(tags & {"early", "restartable"})
    and job["restart"] == "auto"
    and launcher.poll() == 1
    and bool(re.search(r"has finished, but .* its command runs a second time", log_text))
)
if "unavailable" in tags and not findings:
    # No acquire may begin and return while a single node is left.
    kill_time = job["faults"][0]["start"] + 300000
    rows = [line.split() for path in glob.glob(directory + "/history/*.log") for line in open(path)]
    findings += [f"B5/P5: {row}" for row in rows if row[7] == "acquire" and int(row[3]) > kill_time]
    findings += (
        []
        if any(row[7:9] == ["error", "-3"] for row in rows)
        else ["F5: no call returned TDM_ERROR_UNAVAILABLE"]
    )
elif not job["is_finished"] and not findings:
    findings.append(
        f"F1/R1: the job ended with status {launcher.poll()}: "
        + " | ".join(line for line in log_text.splitlines() if "###" not in line)[-900:]
    )
findings += [
    f"LOG: {line[:400]}"
    for line in log_text.splitlines()
    if re.search(
        r"check failed|diverge|replay failed|audit on node|Assert|terminate called|ignal (6|11)",
        line,
    )
][:3]
try:
    report = json.load(open(directory + "/report.json"))
except (OSError, ValueError):
    report = {}
# An overloaded machine can cause an eviction that the driver did not inject.
if "quiet" in tags and any(len(node.get("epochs", [])) > 1 for node in report.get("nodes", [])):
    job["faults"].append(dict(kind="unplanned_epoch", start=0, end=1 << 62))
json.dump(job, open(directory + "/job.json", "w"))
checker = Checker(directory)
findings = checker.check_all()[:8] + findings
result = dict(
    profile=profile,
    seed=seed,
    arguments=sys.argv[5:],
    steps=get_step(),
    faults=collections.Counter(fault["kind"] for fault in job["faults"]),
    findings=findings,
    checks=checker.counts,
    totals={
        key: value for key, value in report.get("totals", {}).items() if isinstance(value, int)
    },
)
with open(output_directory + "/results.jsonl", "a") as file:
    file.write(json.dumps(result) + "\n")
if findings or "keep" in tags:
    shutil.copytree(
        directory,
        f"{output_directory}/{profile}-{seed}",
        dirs_exist_ok=True,
        ignore=shutil.ignore_patterns("run", "tmp", "store"),
    )
print(
    (
        f'{"FAIL" if findings else "ok"} {profile} {seed} steps={result["steps"]}'
        f' faults={len(job["faults"])} events={checker.counts["events"]}'
    ),
    *(f"\n    {finding[:1100]}" for finding in findings[:4]),
    flush=True,
)
sys.exit(bool(findings))
