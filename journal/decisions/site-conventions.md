# OpenMP, Slurm and the conventions of mpirun

Ports of two real solvers and runs under a real Slurm showed these problems. None was a speed experiment, so
each option was judged by whether a small job behaved correctly.

## Cores

Each worker started an OpenMP thread per core of the machine. Workers now get `OMP_NUM_THREADS`.

| Option | Result |
|---|---|
| Always confine a worker to its cores | Rejected: its encoding threads, and ranks taken over after a failure, could not use idle cores |
| Confine it only with `OMP_PROC_BIND` or `OMP_PLACES` | Chosen. The runtime binds to the first cores of the mask, so four workers had shared one core |
| Adapt the thread count after a restore | Rejected: a replay must repeat the same partial sums |

A restored runtime still has the core numbers of its first machine. So the new process starts with
`OMP_PROC_BIND=false`, lest all restored threads inherit one core, and its `sched_setaffinity` does nothing.
Overrides used to precede the inherited entry of the same name, which works for `getenv` but not for shells.

Not measured: the cost of spinning OpenMP threads on a node that has taken over ranks.

## Slurm

`srun` ends its step when the connection to a rebooted machine is reset, despite `--no-kill`. With one step per
machine, the job still ran 60 s after a reboot. `srun` also broadcasts its input and stalls when one task stops
reading. Other nodes than the first now discard it beyond 256 KiB; spooling it would let an endless input fill a
disk. The batch script gives every node a file instead.

## A start without a launcher

Executing the program again under `tidemark run` would repeat whatever it did before `tdm_init_worker`. The
library instead starts a job whose worker is a proxy, which passes its channel back over a socket. The node
treats the proxy as a wrapper and needed no change. Several copies under `srun`, or behind `env -i`, would each
compute as rank 0 and overwrite each other's output, so they are refused.

## OpenSSL

With an unknown option in `openssl.cnf`, OpenSSL 3.6 failed some handshakes. The first guess was that only the
first call fails, so loading the file early would do. It changed nothing: the failure recurs, apparently once per
thread. Disabling the automatic load and loading the file once by hand works. OpenSSL 3.0 does not show the fault.

A configuration file only imitates FIPS mode. Under Debian 13's real FIPS provider, 3.5.9, no job started, because it
refuses X25519. With P-256, jobs run under it with OpenSSL 3.0 and with the tarball's.

## Missing barriers

Read sets by page would report every pair of neighbouring strips. Single-stepping would be exact but far
slower. The address of a read fault is exact and free, so `--check-races` revokes all access at each barrier and
restores one page per fault. Without its second barrier the tutorial's solver gives 607 reports on 3 nodes; with
it, and in six examples, none. The heap's own reads had to be excluded, because it polls flags without a lock.
