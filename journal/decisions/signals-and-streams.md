# Signals and standard streams

## A shutdown is the loss of one machine

A machine that shuts down sends `SIGTERM` to all its processes. A node took that as a request to end
the job, so the gentlest failure was the only one that a job did not survive.

| Option | Result |
|---|---|
| Ask the other nodes whether they were signalled too | Not built. It needs a message and a timeout, only to choose an exit status |
| Exit at once | Not built. Workers could not close their files under `scancel` |
| `SIGTERM` ends only the node, and `SIGINT` the job | Chosen. `scancel` needs no special case: every node ends by itself |

The signals arrive in any order, which needed three more rules.

- A worker that dies of `SIGTERM` restarts, as after `SIGKILL`.
- A worker's handler may exit with any status, so an error waits 0.5 s for the node's own signal. A
  longer gap still ends the job: it cannot be told from an error of the program.
- A handler may finalize in the middle of a step, as `sys.exit(0)` does in Python. A node that has
  `SIGTERM` therefore refuses commits. It still serves fetches, and stays a member until its workers
  are dead, so that their handlers do not write files while their successors run.

With three `tidemark node` processes and their own etcd on one busy machine:

| Fault | Runs that ended wrongly |
|---|---|
| `SIGTERM` to a node and its children in random order, up to 0.1 s apart | 0 of 30 |
| `SIGTERM` to every node's group | 0 of 9; all exited with 143 within 0.2 s |
| `SIGKILL` to a node's group, and an immediate restart | 3 of 33 at 77f5cb6; 0 of 33 now |

The last fault was two processes removing one tree: the reaper of the old etcd member and the new
node. `std::filesystem::remove_all` fails when an entry vanishes, and is now repeated.

### A handler that never ran

`SIGINT` to one node failed its test once in 7 runs under a sanitizer at high load. Pausing another node for 0.8 s
at that moment reproduced a failure each time: the node's lease had expired when it learned of the end, nobody
renewed it any more, and its worker stayed suspended until `SIGKILL`, with its file unclosed. The lease was not
extended because the node might have missed its eviction. The message of the end now has the version of its record, and a
member of the preceding version has missed nothing. Separately, an extension in the last tick never reached the workers,
which left their handlers less than a second. With 60 jobs at a time on four cores, 91 of 120 failed before these
two fixes, and one afterwards, whose interrupted node's own worker did not finish in time.

### The launcher's machine

`SIGTERM` to the launcher must end the job, but a shutdown of its machine must not (I7). Only a
shutdown also signals the supervisor, which has its own process group and name. It then tells the
agents to continue alone. The ssh clients ignore `SIGTERM` so that they can carry that message, and a
signal to the launcher alone takes effect after 1 s.

The alternative was an agent that survives every closed connection. One broken connection would then
lose a node's output in a job that exits with 0. A batch system's cancellation looks like a shutdown,
so inside a batch job the launcher never detaches.

## Wrappers

A shell reports a killed program as status 137, but `./solver | tee log` reports 0, and only the parent
can learn the real status. The library therefore sends its process ID when it connects, and a notice
when it calls `exit()`. A wrapped program that vanishes without a notice before it finalizes counts as
killed, unless the wrapper's status names another cause. A crash that the wrapper hides costs 8
restarts before the job ends.

## Standard input

Rank 0 restarts in `main()`, so `solver < input.nml` reads its input again, perhaps on another node. A
plain pipe, as in `mpirun`, would give it an empty input, and copying everything to every node has no
bound. Every node gets the first 256 KiB, and rank 0's node requests the rest in chunks. If a chunk
cannot be read again, the job ends; the pipe is never closed early.

## Incomplete lines

Flushing every incomplete line after a timeout would break the lines of programs whose buffers fill in
mid-line. `LineMerger` shows only lines that redraw themselves, and short ones that go to a terminal
or come from the only source.

## Watching children

`pidfd_open` needs Linux 5.3, and `close_range` with `CLOSE_RANGE_CLOEXEC` 5.11. All supervisors now
wait for `SIGCHLD` through Asio, and an isolated child lists `/proc/self/fd`. Asio installs handlers
without `SA_RESTART`, so `SignalWatcher` adds it.

Agents and relays had two protocols and two classes on each side. They now share one of each.
They
pass on chunks instead of lines: `tidemark run --nodes 3 -- seq 20000000 | wc -l` took 6.2 and 7.1 s at
77f5cb6, and takes 1.4 and 1.6 s (two alternating runs on a busy machine).
