"""Seeded random combinations of rows, faults, crash times and replication modes."""

import dataclasses
import random
import re

from driver.job import WORKER_COUNT
from driver.table import (EXACT, HOST_KILL, HOST_PAUSE, JOB_KILL, STEP_COUNT, WORKER_KILL, Fault,
                          Row)

FAULT_KINDS = (HOST_KILL, HOST_KILL, WORKER_KILL, HOST_PAUSE)
STEP_POINTS = ("step", "barrier", "output")
# Before its first commit a rank is not protected yet, and at `exit` it has finalized.
BOUNDARY_POINTS = ("setup", "init", "step1", "exit")
# The name, the value and the probability.
RANDOM_OPTIONS = (("--replication", "replay", 0.5), ("--max-replay-time", "0.01", 0.25))
OWN_ETCD_PROBABILITY = LLVM_OPENMP_PROBABILITY = 0.25


def list_feature_paths(row):
    return {feature.partition(" ")[0] for feature in row.features}


def list_option_names(row):
    return {option.partition("=")[0] for option in row.options if option.startswith("--")}


def has_solver_points(row):
    return not row.program or row.program.startswith("solver/")


def can_combine(first, second):
    has_code = [bool(row.features or row.program) for row in (first, second)]
    return not (
        (first.has_own_command() and second.has_own_command())
        or (first.script and second.script)
        or (all(has_code) and (first.program or second.program
                               or first.uses_python() != second.uses_python()))
        or list_feature_paths(first) & list_feature_paths(second)
        or list_option_names(first) & list_option_names(second)
        or first.environment.keys() & second.environment.keys()
        or Row.standard_input not in (first.standard_input, second.standard_input)
        or first.runs_as_root != second.runs_as_root
        or not set(first.launch_modes) & set(second.launch_modes))


def join_setups(*setups):
    return "\n".join(f"(\n{code}\n)" for code in setups if code)


def combine_rows(first, second):
    command_row = first if first.has_own_command() else second
    return dataclasses.replace(
        first, name=f"{first.name}+{second.name}", command=command_row.command,
        script=first.script or second.script, features=[*first.features, *second.features],
        program=first.program or second.program,
        failure_message=first.failure_message or second.failure_message,
        build_flags=f"{first.build_flags} {second.build_flags}".strip(),
        options=[*first.options, *second.options],
        environment={**first.environment, **second.environment},
        shared_setup=join_setups(first.shared_setup, second.shared_setup),
        host_setup=join_setups(first.host_setup, second.host_setup),
        standard_input=(second if first.standard_input == Row.standard_input
                        else first).standard_input,
        launch_modes=[mode for mode in first.launch_modes if mode in second.launch_modes],
        has_run_directory=first.has_run_directory and second.has_run_directory)


def draw_fault(generator, first_step, last_step):
    point = f"{generator.choice(STEP_POINTS)}{generator.randint(first_step, last_step)}"
    return Fault(generator.choice(FAULT_KINDS), point, generator.randrange(WORKER_COUNT))


def draw_faults(generator):
    shape = generator.choices(("single", "delayed", "double", "boundary"), (3, 4, 3, 2))[0]
    if shape == "double":
        # The second fault follows a commit of every rank after the first one.
        return [draw_fault(generator, 2, 3), draw_fault(generator, 5, STEP_COUNT)]
    fault = draw_fault(generator, 2, STEP_COUNT)
    if shape == "delayed":
        delay_seconds = round(10 ** generator.uniform(-4, -1.5), 5)
        return [dataclasses.replace(fault, delay_seconds=delay_seconds)]
    if shape == "boundary":
        return [dataclasses.replace(fault, point=generator.choice((*BOUNDARY_POINTS, "finish")))]
    return [fault]


def draw_job_kill_faults(generator):
    """A third of the jobs have an ordinary fault before their snapshot."""
    faults = [draw_fault(generator, 2, 2)] if generator.random() < 1 / 3 else []
    snapshot_step = generator.randint(4 if faults else 1, STEP_COUNT - 1)
    return [*faults, dataclasses.replace(
        draw_fault(generator, snapshot_step + 1, STEP_COUNT), kind=JOB_KILL,
        snapshot_point=f"step{snapshot_step}",
        delay_seconds=generator.choice((0, round(10 ** generator.uniform(-4, -1.5), 5))))]


def draw_environment(row, seed):
    """It has its own generator, so that it changes neither the rows nor the faults of a seed."""
    generator = random.Random(f"{seed} environment")
    row = dataclasses.replace(row, uses_own_etcd=generator.random() < OWN_ETCD_PROBABILITY)
    if generator.random() >= LLVM_OPENMP_PROBABILITY or row.program or row.uses_python():
        return row
    return dataclasses.replace(row, uses_llvm_openmp=True,
                               environment={"OMP_WAIT_POLICY": "passive", **row.environment})


def redirects_shell_messages(row):
    """A shell's message about its killed child then makes the result unverified."""
    return re.search(r"2>(?!&1 \||/dev/null)", " ".join([row.script, *row.get_arguments()]))


def must_be_exact(parts, faults):
    # A delayed fault may hit a feature inside a call during which its rank is unprotected.
    return all(part.outcome == EXACT and list(part.faults) == list(Row.faults)
               and not ((part.features or part.program) and fault.delay_seconds)
               and not (fault.kind == WORKER_KILL and redirects_shell_messages(part))
               and not (fault.kind == JOB_KILL and part.starts_subprocess)
               and fault.point not in BOUNDARY_POINTS for part in parts for fault in faults)


def draw_combination(rows, seed, has_job_kill=False):
    """Returns a row and a launch mode. A new row of the table changes few seeds' results."""
    generator = random.Random(seed)
    part_count = generator.randint(1, 3)
    candidates = sorted((row for row in rows if row.is_combinable and not row.fails_without_fault),
                        key=lambda row: random.Random(f"{seed} {row.name}").random())
    # One part that is not exact would hide the differences of the others, so most have none.
    if generator.random() < 0.7:
        candidates = [row for row in candidates if row.outcome == EXACT] or candidates
    if has_job_kill:
        candidates = [row for row in candidates if has_solver_points(row)]
    row, parts = candidates[0], candidates[:1]
    for candidate in candidates[1:]:
        if len(parts) < part_count and can_combine(row, candidate):
            row, parts = combine_rows(row, candidate), [*parts, candidate]
    faults = draw_job_kill_faults(generator) if has_job_kill else draw_faults(generator)
    if not has_solver_points(row):
        # Another program has only the points of its own row.
        own_faults = next(part.faults for part in parts if part.program)
        faults = [dataclasses.replace(fault, kind=faults[0].kind) for fault in own_faults]
    if any(part.waits_for_paused_host for part in parts):
        faults = [dataclasses.replace(fault, kind=HOST_KILL) if fault.kind == HOST_PAUSE else fault
                  for fault in faults]
    options = list(row.options)
    for name, value, probability in RANDOM_OPTIONS:
        if generator.random() < probability and not list_option_names(row) & {name, "--restart"}:
            options.append(f"{name}={value}")
    row = draw_environment(row, seed)
    suffix = " (own etcd)" * row.uses_own_etcd + " (LLVM OpenMP)" * row.uses_llvm_openmp
    row = dataclasses.replace(
        row, name=f"seed {seed}: {row.name}{suffix}", faults=faults, options=options, cause="",
        outcome=EXACT if must_be_exact(parts, faults) else None, check_result=None)
    return row, generator.choice(row.launch_modes)
