"""All ranks are in one state while the job holds, which the argument names. See solver.c."""

import fcntl
import os
import sys
import threading
import time

import tidemark

from solver import hold_step

STEP_COUNT = 3


def print_incomplete_line(step, rank):
    # No line is incomplete while its rank is the only one that has printed.
    os.write(1, f"rank {rank} reaches step {step}\n".encode())
    tidemark.wait_barrier()
    os.write(1, f"rank {rank} step {step} begins,".encode())
    hold_step(step, rank)
    os.write(1, b" and ends\n")
    tidemark.wait_barrier()


def repeat_in_split_barriers(step, rank, function, later_function=lambda barrier_name: None):
    """Like hold_step, with one function inside each barrier and one after it. Returns the count."""
    for count in range(1, sys.maxsize):
        is_held = rank == 0 and os.path.exists(f"../hold/{step}")
        tidemark.contribute_value(0, tidemark.Reduction.MAXIMUM, is_held)
        tidemark.arrive_at_barrier()
        function(f"{step}-{count}")
        if is_held:
            with open(f"../held/{step}", "a") as output:
                print(0, file=output)
        tidemark.complete_barrier()
        later_function(f"{step}-{count}")
        if tidemark.get_reduction(0, tidemark.Reduction.MAXIMUM) == 0:
            return count


def append_under_file_lock(step, rank):
    def append_line(barrier_name):
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        os.write(descriptor, f"{barrier_name} {rank}\n".encode())
        fcntl.flock(descriptor, fcntl.LOCK_UN)

    descriptor = os.open(f"log-{step}", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    count = repeat_in_split_barriers(step, rank, append_line)
    os.close(descriptor)
    tidemark.wait_barrier()
    with open(f"log-{step}") as log:
        lines = [line for line in log if line.endswith(f" {rank}\n")]
    assert lines == [f"{step}-{index + 1} {rank}\n" for index in range(count)], lines


def wait_for_file_of_other_rank(step, rank):
    def exchange_file(barrier_name):
        if rank == 0:
            os.mkdir(barrier_name)
        while barrier_name not in os.listdir():
            time.sleep(0.02)

    repeat_in_split_barriers(step, rank, exchange_file)


def access_pages_after_hold(step, rank):
    """After step 1, the ranks hold without barriers, and then fetch a page of each rank."""
    pages = tidemark.map_array(f"pages-{step}", (int(os.environ["TIDEMARK_WORKER_COUNT"]), 4096),
                               "uint8")
    pages[rank] = 1
    os.write(2, f"step {step}\n".encode())
    hold_step(step, rank)
    if step == 1:
        os.mkdir(f"waiting-{rank}")
    while os.path.exists("../hold/2"):
        time.sleep(0.02)
    assert pages.all()


def print_after_release(step, rank):
    """Rank 0 prints once rank 1, of its node, has departed. Hold 3 precedes its next commit."""
    def print_line(barrier_name):
        if rank != 0:
            return
        cells[0] += 1
        while barrier_name not in os.listdir():
            time.sleep(0.02)
        os.write(1, b"inside\n")

    def mark_departure(barrier_name):
        if rank == 1:
            os.mkdir(barrier_name)
        if rank == 0 and os.path.exists("../hold/3"):
            os.write(1, b"waiting\n")
            while os.path.exists("../hold/3"):
                time.sleep(0.02)

    cells = tidemark.map_array("cells", 1)
    repeat_in_split_barriers(step, rank, print_line, mark_departure)


def write_on_thread(step, rank):
    def append_line(barrier_name):
        if rank != 1:
            return
        thread = threading.Thread(target=os.write, args=(descriptor, f"{barrier_name}\n".encode()))
        thread.start()
        thread.join()

    descriptor = os.open(f"log-{step}-{rank}", os.O_RDWR | os.O_CREAT | os.O_APPEND)
    count = repeat_in_split_barriers(step, rank, append_line)
    lines = os.pread(descriptor, 1 << 20, 0).decode().split()
    assert lines == [f"{step}-{index + 1}" for index in range(count) if rank == 1], lines


def print_on_thread(step, rank):
    def print_numbers():
        for number in range(sys.maxsize):
            os.write(1, f"{step} {number}\n".encode())
            if has_ended.wait(0.05):
                return

    has_ended = threading.Event()
    thread = threading.Thread(target=print_numbers if rank == 1 else has_ended.wait)
    thread.start()
    hold_step(step, rank)
    has_ended.set()
    thread.join()


def main():
    with tidemark.Worker() as worker:
        for step in range(1, STEP_COUNT + 1):
            globals()[sys.argv[1]](step, worker.rank)


main()
