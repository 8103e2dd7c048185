# Launching, and what survives the launcher

## The problem

Two requirements conflict. After `SIGKILL` of the launcher nothing may remain on any host. But no
machine is special (I7), so the loss of the launcher's machine must not end the job. In both cases a
node eventually sees the same thing: the end of its standard input.

## The design

```
tidemark run ── supervisor ─┬─ node ── workers                          local
                            └─ ssh ─── agent ── node ── workers         remote
```

The supervisor and the agent share one class for their child nodes. Each of the three kinds of
process is in its own process group and watches its parent.

The options below were compared by reasoning about the cases in `tests/system`, not built, except
where a number is given.

### Telling a killed launcher from a lost machine

| Option | Fails when |
|---|---|
| The end of standard input ends the node | sshd gives up on a silent connection minutes after the machine was lost, and the job dies then |
| Only an explicit message ends the node | The launcher and its supervisor are killed together, and nobody sends it |
| Heartbeats from the launcher; an end that follows one closely is a kill | The user suspends the launcher and kills it later, which looks like silence |
| **Heartbeats from a supervisor in another process group** | The supervisor itself is stopped for over 5 s and then killed; the job then runs to its end |

The supervisor also removes the temporary directory after the launcher is killed, which a single
process cannot do. The timeout decides only whether a job continues, never what it computes (I5).

### Why there is an agent

If ssh ran the node directly, a silent connection would fill its pipe and block the workers' output,
a paused node could not be killed at the end, and the children of a killed node would remain. A relay
thread inside the node would solve only the first, and would lose the last message of a node that
aborts. The agent queues 64 MiB, applies back-pressure while heartbeats arrive, and writes to
`node-I.log` when they stop.

### Whose result counts

The first version took the first node's result as the job's. That was wrong: a node that is cut off
gives up by itself while the others finish. Requiring two equal reasons fails too, both for a
minority of two and for a lone survivor among paused nodes. Now status 0 is final at once, and a
failure is final when no other node is active. The most frequent status wins.

### Restarting a node

The first plan was for a separately started `tidemark node` to find the job in the run directory. It
needs the secret on disk, its output bypasses the launcher, and the launcher would declare the job
lost once every original node had been replaced. `tidemark restart` instead leaves a request file,
and the supervisor or agent starts the node exactly as it did the first time. A file was chosen over
a socket because it works across a shared file system and leaves no socket behind.

### Ports

A dead node's port must refuse connections, which is how peers detect a crash at once, and must still
be free for its restart. The supervisor keeps a socket that is bound to the port and does not listen.
Without it, any outgoing connection on the machine could take the port. Remote ports cannot be
reserved in advance without waiting for every host, including one that is down, so `run --hosts`
picks a random port; two concurrent jobs overlap about once in 900 starts (4 ports out of 6,000
each), and the later one fails with a message that names the port.

### Temporary directories

Separately started nodes on one host need a common directory without a coordinator. Its name derives
from the job's key, and each user holds a shared `flock`. Whoever gets the exclusive lock is the
first or the last, and empties or removes it. A crashed run therefore never affects the next.

### Wrappers that hide a status

Under `sh -c "./solver | tee log"` the node sees status 0 however the solver ends, and only a parent gets
the real status on the oldest supported kernels. So the library reports every end that the program causes,
and an end without a report counts as a kill. Reporting only `exit()` was not enough: `_exit()`, `abort()`
and `SIGSEGV` then restarted the rank, which hides a crash that does not recur. Handlers alone are not enough
either, because gfortran's runtime restores `SIG_DFL` before it raises the signal again. The wrappers of
`signal` and `sigaction` therefore put the reporting handler in place of `SIG_DFL`.

## Measurements

On a busy 32-core machine (load average about 40), with `system_test_worker`:

| Case | Runs |
|---|---|
| A whole job of one barrier, 4 nodes | 0.08, 0.07, 0.08 s |
| The same, 64 nodes | 0.18, 0.17, 0.16 s |
| From `SIGKILL` of the launcher until all 34 processes of a 16-node job are gone | 68 to 96 ms in 5 runs |
| 800 MB of output in lines of 10 kB from 4 nodes, through a pipe | 2.7, 3.0, 2.2 s |

## A wrong guess in a test

The first test of home migration had rank 0 initialize equal strips, and saw no page move. That is
correct: a region's initial homes are equal contiguous blocks, which already match. The test now
shifts the strips by one rank and expects every page to move exactly once.
