"""Rule A: process state is an allow list of calls and their arguments."""

from driver.table import EXACT, NODE, NODE_SIGTERM, REFUSED, UNVERIFIED, WORKER_SIGTERM, Fault, Row

UNRESTORABLE = "is not protected: .*no restart restores"
LOST = "rank 1 (is|was) lost"
SECOND_START = "its command runs a second time"
RECEIVED_SIGTERM = "has received another process's SIGTERM"


def build_state_row(name, description, variant, cause=UNRESTORABLE, **fields):
    return Row(name, description, REFUSED, cause, is_combinable=False,
               features=[f"process_state/unlisted_state.c {variant}"], **fields)


def build_sigterm_row(name, description, variant, points, cause="", **fields):
    return Row(name, description, *([REFUSED, cause] if cause else []), is_combinable=False,
               features=[f"process_state/termination.c {variant}"],
               faults=[Fault(WORKER_SIGTERM, point) for point in points], **fields)


def build_unverified_row(name, description, variant, fault, cause, **fields):
    return Row(name, description, UNVERIFIED, cause, is_combinable=False,
               features=[f"process_state/termination.c {variant}"], faults=[fault], **fields)


def build_hidden_row(name, description, variant, point, outcome=EXACT, cause="", **fields):
    return Row(name, description, outcome, cause, is_combinable=False, launch_modes=[NODE],
               features=[f"process_state/hidden_termination.c {variant}"],
               faults=[Fault(WORKER_SIGTERM, point)], **fields)


ROWS = [
    Row("allowed_calls", "The program makes every call of the allow list",
        features=["process_state/allowed_calls.c"], is_combinable=False),
    Row("allowed_calls_before_init", "It changes that state before `tdm_init_worker`",
        features=["process_state/allowed_calls.c before_init"], is_combinable=False),
    Row("timer_overruns", "A timer's delivered or pending signal has overruns",
        features=["process_state/timer_overruns.c"]),
    Row("priority_mutex", "Threads share a mutex with priority inheritance",
        features=["process_state/priority_mutex.c"]),
    Row("failed_unlisted_call", "A call outside the allow list fails",
        features=["process_state/unlisted_state.c step:failure"], is_combinable=False),
    build_state_row("unlisted_prctl", "A call outside the allow list succeeds", "step:prctl"),
    build_state_row("unlisted_call_on_thread", "A second thread makes such a call",
                    "step_thread:prctl"),
    build_state_row("unlisted_call_before_init", "Such a call precedes `tdm_init_worker`",
                    "setup_thread:prctl"),
    build_state_row("unlisted_call_under_replay", "Such a call occurs under `--replication replay`",
                    "step:prctl", options=["--replication", "replay"]),
    build_state_row("descriptor_owner", "The program calls `fcntl` with `F_SETOWN`", "step:fcntl"),
    build_state_row("descriptor_owner_before_init", "It does so before `tdm_init_worker`",
                    "setup:fcntl"),
    build_state_row("system_v_semaphore", "The program uses System V IPC",
                    "step:semaphore"),
    build_state_row("own_rseq_area", "The program registers its own `rseq` area", "setup:rseq",
                    "is not protected: .*rseq",
                    environment={"GLIBC_TUNABLES": "glibc.pthread.rseq=0"}),
    build_state_row("changed_group", "The program has another group ID than its node",
                    "setup:group", "is not protected: .*group IDs", runs_as_root=True),
    build_state_row("unshared_thread", "A thread has its own working directory",
                    "setup_thread:unshare", "is not protected: a thread .*working directory"),
    Row("writable_shared_mapping", "`mprotect` makes a shared mapping writable during a step",
        REFUSED, "is not protected: .*shared mapping writable",
        features=["process_state/protected_mapping.c"], is_combinable=False),
    Row("writable_setup_mapping", "That mapping precedes `tdm_init_worker`",
        REFUSED, "is not protected: .*shared mapping writable",
        features=["process_state/protected_mapping.c before_init"], is_combinable=False),
    Row("seccomp_filter", "The program installs a seccomp filter",
        features=["process_state/seccomp_filter.c getresuid"], is_combinable=False),
    Row("restrictive_seccomp_filter", "That filter denies a call that a restart needs", REFUSED,
        "is not protected: .*seccomp filter may deny",
        features=["process_state/seccomp_filter.c memfd_create"], is_combinable=False),
    Row("host_name", "The program prints the name of its first host",
        features=["process_state/host_name.c"], launch_modes=[NODE], is_combinable=False),

    Row("frequent_clock_readings", "An output follows 400,000 clock readings in one interval",
        features=["process_state/frequent_queries.c clock"], is_combinable=False),
    Row("frequent_usage_queries", "An output follows as many calls of `getrusage`",
        features=["process_state/frequent_queries.c usage"], is_combinable=False),

    build_sigterm_row("sigterm_handler", "One worker gets `SIGTERM`, whose handler would change "
                      "files, print and exit", "handler", ["step2", "output4", "exit"]),
    build_sigterm_row("sigterm_flag", "The handler would set a flag before a commit checkpoint",
                      "handler_flag", ["step3"]),
    Row("sigterm_in_barrier", "The handler would run while its rank waits at a barrier",
        features=["process_state/termination.c handler_barrier"], is_combinable=False,
        faults=[Fault(WORKER_SIGTERM, "step3", delay_seconds=0.2)]),
    build_sigterm_row("sigterm_on_thread", "The handler would run on a second thread",
                      "handler_thread", ["step3", "exit"]),
    build_sigterm_row("sigterm_by_sigwait", "A second thread would accept it with `sigwait`",
                      "sigwait", ["step3", "exit"]),
    build_unverified_row("sigterm_in_setup", "The handler sets a flag before `tdm_init_worker`",
                         "handler_result", Fault(WORKER_SIGTERM, "setup"), SECOND_START),
    build_unverified_row("node_sigterm_in_setup", "It does so because its node gets `SIGTERM`",
                         "handler_result", Fault(NODE_SIGTERM, "setup"), SECOND_START,
                         launch_modes=[NODE]),
    build_unverified_row("sigterm_exit_in_setup", "It calls `exit(0)` before `tdm_init_worker`",
                         "handler_leave", Fault(WORKER_SIGTERM, "setup"), SECOND_START),
    build_unverified_row("sigterm_immediate_exit_in_setup", "It calls `_exit(0)` at that time",
                         "handler", Fault(WORKER_SIGTERM, "setup"), SECOND_START),
    build_sigterm_row("sigterm_after_subprocess", "A worker with a handler gets `SIGTERM` between "
                      "`pclose` and its next commit", "handler_result_popen", ["step3"]),
    build_unverified_row("sigterm_during_subprocess", "It gets it between `popen` and `pclose`",
                         "handler_result_popen", Fault(WORKER_SIGTERM, "command3"),
                         "runs a subprocess again"),
    build_unverified_row("sigterm_unprotected_flag", "An unprotected worker handles `SIGTERM` and "
                         "continues", "handler_result_pipe", Fault(WORKER_SIGTERM, "step3"),
                         RECEIVED_SIGTERM, restarts_rank=False),
    build_unverified_row("sigterm_by_sigpending", "A worker blocks `SIGTERM`, and finds it with "
                         "`sigpending`", "sigpending", Fault(WORKER_SIGTERM, "step3"),
                         RECEIVED_SIGTERM, restarts_rank=False),
    build_sigterm_row("sigterm_by_signalfd_in_step", "A `signalfd` would accept `SIGTERM` before "
                      "`tdm_finalize_worker`", "signalfd_result", ["step3"], LOST),
    build_sigterm_row("sigterm_unprotected", "An unprotected, finalized worker handles `SIGTERM` "
                      "and exits with 0", "handler_pipe", ["exit"], LOST),
    build_sigterm_row("sigterm_by_signalfd", "It reads the signal from a `signalfd`",
                      "signalfd", ["exit"], LOST),
    build_sigterm_row("sigterm_by_sigwait_phases", "It calls `sigwait`, under `--restart phases`",
                      "sigwait", ["exit"], LOST, options=["--restart", "phases"]),
    build_sigterm_row("sigterm_by_signalfd_phases", "It has a `signalfd`, under `--restart phases`",
                      "signalfd", ["exit"], LOST, options=["--restart", "phases"]),
    build_hidden_row("sigterm_by_sigset", "`sigset` installs the handler before `tdm_init_worker`",
                     "sigset", "setup", UNVERIFIED, SECOND_START),
    build_hidden_row("sigterm_by_ssignal", "`ssignal` does", "ssignal", "setup", UNVERIFIED,
                     SECOND_START),
    build_unverified_row("sigterm_by_signalfd_in_setup", "A `signalfd` would accept it at that "
                         "time", "signalfd_result", Fault(WORKER_SIGTERM, "setup"), SECOND_START),
    build_hidden_row("sigterm_blocked_after_signalfd", "The program blocks `SIGTERM` after it has "
                     "created a `signalfd`", "signalfd", "step3", restarts_rank=False),
    build_hidden_row("sigterm_by_raw_signalfd", "It creates that with `syscall`", "raw_signalfd",
                     "step3", restarts_rank=False),
    build_hidden_row("sigterm_before_execve", "An unprotected, finalized worker handles `SIGTERM` "
                     "and calls `execve`", "execution", "exit", REFUSED, LOST),
    Row("sigterm_from_child", "An unprotected, finalized worker handles its own child's `SIGTERM`",
        REFUSED, r"rank \d is lost",
        features=["process_state/termination.c handler_flag_pipe_child"],
        fails_without_fault=True, is_combinable=False),
]
