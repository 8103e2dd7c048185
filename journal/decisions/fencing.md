# Fencing an evicted rank's files

## Problem

Epochs fence shared memory, but not files. A paused rank that woke after its eviction appended a stale
row to its gauge file before its node could kill it. While it was paused, its HDF5 lock made the restarted
rank fail, which ended the job.

A stopped machine cannot know whether it alone was stopped or the whole job. In the first case its
workers must not run another instruction, and in the second they must continue.

## Options

| Option | Outcome |
|---|---|
| A timer that sends `SIGKILL` | Not built. It frees the locks too, but a pause of the whole job would restart every rank |
| A timer that sends `SIGSTOP` | Not built. `SIGCONT` discards it |
| A check in the wrappers of I/O functions | Not built. It misses stdio's own writes, mapped files and raw system calls |
| One timer, whose handler waits for the lease | Failed both eviction tests: the other threads wrote |
| One such timer per thread | Chosen. A thread blocks the signal in the handler, so each takes one |

The first draft used a real-time signal, at which gdb stops by default. Debuggers pass `SIGURG` on, and
seven timers were seen to queue seven of them. No handler runs while the lease is renewed in time, so a
healthy job sees no `EINTR`.

Only the end of a process frees its locks, and nothing ends the processes of a suspended machine. Restarted
ranks therefore run without HDF5's locking, which the lease makes safe.

## The lease

The successor could wait out a lease after the eviction, but that would lengthen every recovery. Instead
the lease lasts half the timeout T.

**The first design relied on timing.** A ring neighbour renewed the lease, or a majority of 8 sampled
members if the node might be isolated, and renewals were meant to stop in every state that leads to an
eviction. Nothing connected the two decisions:

- A node that ran for 8 ms between the suspension and its eviction got a new lease, was paused again, and
  its worker wrote after its successor had initialized (20 of 34 runs).
- Each node had its own sample, so in a nearly even partition both sides had nodes with a majority.
- A minority evicts a majority that has lost the store, and that majority kept its leases.
- A node that withdrew because it pauses repeatedly left with a valid lease.

| Option | Outcome |
|---|---|
| Refuse grants to the suspects of a suspension | Not built. A grant can precede the suspension's arrival, and partitions remain |
| One committee for all nodes | Not built. Its members get a connection from every node after a pause of the job, and a minority with the store still evicts leaseholders |
| The other replicas of any one shard grant, and revoke before an eviction | Chosen |

An eviction already waited for a surviving replica of every shard of the node, so those replicas intersect
every quorum whatever the partition, and no majority is involved. The survivor's confirmation now also says
that it grants nothing more under this record and that its grants have expired. The samples and the notices
along the ring are gone. The model checks at every swap that no evicted node has a lease.

A node with a single partner, or with one partner in all of its quorums, loses its lease while that partner
is silent. That is necessary, because this partner can evict it. Crashes and timeouts take no longer.
A withdrawal and an eviction for congestion wait up to T/2 for the revocation.

**A frozen clock cannot be fenced locally.** A virtual machine whose `CLOCK_BOOTTIME` stood still resumes
in a state that is identical to the one before its suspension, so no check on that machine can tell. Only
another machine can. Its lease is no longer renewed, and its next message reveals the eviction.

| Option | Outcome |
|---|---|
| A second timer on `CLOCK_REALTIME` | Not built. A hypervisor that stops one clock stops both. A guest agent or NTP steps the time later, whereas the node hears from a peer within a heartbeat |
| **A confirmation by the backup before each write** | Automatic restart has it already, for the log's intent. A test with the lease's signal blocked shows that it fences. A write that continues a run has no intent, but ends the run once the successor has extended the file |
| The same for ranks without a log | Not built. `--restart phases` traps no call, and the reasons that leave a rank unprotected, such as subprocesses and writable mappings, bypass the trap too |

The machine can still stop between the confirmation and the write. Only the file system could refuse that one.

## The error at `--unavailable-timeout`

A node at that timeout extended its own lease by a guess, so that its workers could handle `TDM_ERROR_UNAVAILABLE`: it had a lease,
or the store answered, or the others could be no majority. One of the last two members passed the third test after its eviction, and any node
could be evicted during the extension. The handlers then wrote beside their successors.

| Option | Outcome |
|---|---|
| Keep the ordinary lease during the handlers | Written first, and dropped by reading. No successor runs beside them, but a minority's exit is not recorded, so a later successor could find their writes and exit with 0 |
| A minority records the failure if it has the store | Not built. It would end a job whose majority was only paused, and could have continued |
| **End the job first, and refuse the workers only if that end is final** | Chosen. It reuses the rule for `SIGTERM`: the store has recorded the end, or the other replicas of one shard have adopted it or have exited |

The extension is gone. The loss: workers in a minority, or without store and backups, are killed without their error, and their node says so.

## Mistakes

- A suspension for a congested link completed its recovery while the eviction waited for the lease, 150
  times in 15 s of the model. Giving the eviction precedence in the coordinator was not enough, because
  other members propose too. The suspension's record now says that a link has failed.
- A lease outlived the shard whose replicas had granted it, when copies completed just before the eviction
  (seed 456 of the random faults). Completed copies now count as a grant by every partner.
- A firewall that refuses new connections made a running node look exited, so its successor started
  before the expiry. A test with a plain `reject` rule passed, because the node was evicted by the timeout;
  one that resets each SYN failed. A refusal now counts only when the existing connection has closed.

[docs/guide/restartable.md](../../docs/guide/restartable.md#files-and-evicted-ranks) lists what is not covered. Stopped
processes and partitions are tested. The cgroup freezer and system suspension take the same path through
the kernel's signal delivery, but were not run.
