"""Rule S: a second start of the command is unverified."""

from driver.table import REFUSED, UNVERIFIED, WORKER_KILL, Fault, Row

CAUSE = "its command runs a second time"
COUNTER = "second_start/restartable_counter.c"
SPLIT_BARRIER = "second_start/split_barrier_read.c"
PHASES = ["--restart", "phases"]

ROWS = [
    Row("wrapper_killed_in_setup", "A rank with a wrapper fails before `tdm_init_worker`",
        UNVERIFIED, CAUSE, script="#!/bin/sh\necho header >>notes\n./solver\n",
        faults=[Fault(point="setup")], is_combinable=False),
    Row("setup_append", "A rank fails before `tdm_init_worker`, after it has written a file",
        UNVERIFIED, CAUSE, features=["second_start/setup_effect.c append"],
        faults=[Fault(point="setup")], is_combinable=False),
    Row("setup_output", "A rank fails before `tdm_init_worker`, after it has printed",
        UNVERIFIED, CAUSE, features=["second_start/setup_effect.c print"],
        faults=[Fault(WORKER_KILL, "setup")], is_combinable=False),
    Row("setup_effects_before_checkpoint",
        "A rank has written a file before `tdm_init_worker`, and fails after its first commit",
        features=["second_start/setup_effect.c append"]),
    Row("mark_after_second_failure", "A rank that has started a second time loses another host",
        UNVERIFIED, CAUSE, features=["second_start/setup_effect.c append"],
        faults=[Fault(WORKER_KILL, "setup"), Fault(point="step4")], is_combinable=False),
    Row("fallback_with_position", "An unprotected `TDM_RESTARTABLE` rank starts again in `main`",
        UNVERIFIED, CAUSE, program=COUNTER, command=["./solver", "position"], is_combinable=False),
    Row("fallback_without_position", "The same without a position, which repeats a release",
        UNVERIFIED, CAUSE, program=COUNTER, command=["./solver", "barrier_count"],
        is_combinable=False),
    Row("restart_by_phases", "A rank with a position starts again under `--restart phases`",
        program=COUNTER, command=["./solver", "position"], options=PHASES, is_combinable=False),
    Row("marked_split_barrier",
        "It starts again after `tdm_begin_split_barrier`, and reads a reduction",
        program=SPLIT_BARRIER, command=["./solver", "marked"], options=PHASES, is_combinable=False),
    Row("unmarked_split_barrier",
        "It starts again after `tdm_arrive_at_barrier`, and reads a reduction",
        REFUSED, "started again inside a split barrier", program=SPLIT_BARRIER,
        command=["./solver", "unmarked"], options=PHASES, is_combinable=False),
]
