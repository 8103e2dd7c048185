# Ambiguous input is refused

**Problem.** Several wrong results with status 0 had one cause: the code chose between two meanings of the same input.
**Decision.** It refuses such input unless the user declares the meaning. This entry also covers four reports that were said to be no bugs.

## A closed connection proves no exit

After the loss of two of three etcd voters, the survivor may restore the quorum only if the lost nodes have not continued the job alone.
A TCP FIN served as that proof, and a proxy that restarts sends the same FIN (`transparent_proxy_restores_stale_quorum`).

| Option | Result |
|---|---|
| Compare the FIN's source port with the authenticated one | The [previous fix](../bugs/proxy-close-restores-stale-quorum.md). A transparent proxy keeps the port |
| Delete the restoration | Safe, but also gives up hosts that shut down in order, and nodes that only lose their etcd processes |
| A helper process that outlives a killed node and reports its exit | Not built. It dies with its host or its control group, so it covers only a kill of one process |
| **A final status over TLS** | Chosen. A node that leaves a running job sends the last version that it has adopted |

`ExitMonitor` and its idle connections are gone. **Cost:** two voters that are killed at once now end the job even if both return, as after
a power loss. Five hosts survive that. A node that leaves a running job waits up to 1 s for voters that are silent.

## A FIN does not end a lease

A FIN followed by a refused connection evicted a node without the timeout and without its lease. Epochs fence shared memory, but not files:
behind a proxy, the node's ranks could write for up to half a failure timeout beside their successors. The membership model showed that
with its first seed, once it could close the links of a running node (`closed_connection_test.cpp`).

| Option | Result |
|---|---|
| Keep it as a known issue | The first decision, made for the recovery time. It leaves wrong files with status 0 |
| Treat a FIN as silence | Not built. Safe, but waits for the whole timeout, which is 30 s with an unprotected rank |
| **Suspend commits at once, and evict when the lease has expired** | Chosen. A successor or a node of the same host proves the exit, and ends the wait |
| Also accept a final status from a node that shuts down | Not built. etcd's discovery has one, but membership does not, so a shutdown waits like a kill |

**Cost.** Seconds from `SIGKILL` to the eviction of one of three nodes on distinct loopback addresses, old and new alternately, on an
overloaded machine. The lease is renewed four times in its length, so the wait is 3/8 to 1/2 of the timeout. The nodes of one host lose no time.

| `--failure-timeout` | Before | After |
|---|---|---|
| 2, which is also the default's lease | 0.11, 0.13, 0.16, 0.24, 0.28 | 0.81, 0.86, 0.90, 0.94, 1.06 |
| 10 | 0.07, 0.15, 0.41 | 4.64, 4.92, 4.97 |
| 30, in the model with 8 seeds | 0.05 to 0.12 | 11.3 to 14.7 |

Changing the eviction alone was not enough. Three other decisions took the same evidence for an exit:

| Decision | Failure in the model | Now |
|---|---|---|
| Every copy of a shard is lost | The two ends of one closed link reported each other, which ended the job. An isolated node ended while it had a lease, which its exit extends | A FIN counts after one lease length, and not against a node that sends requests |
| A stopping node needs no grants of exited partners | It renewed its own lease while they evicted it | It needs proof, or the partner's final grant. Proof alone would suspend the slowest handlers of a cancelled job |
| A node that gives up resumes its workers if no majority can remain | A rejecting firewall sufficed, after the node's eviction | Only proven exits count. Without the store, the last host's workers stay suspended until they are killed |

If the links reopen during the wait, nobody is evicted, but commits stay suspended for one failure timeout, as after a failed link.

## A host name proves no exit

Between nodes with the same host name, a refused connection still skipped the lease. The model had exempted that case from its
check of each eviction. Without the exemption, all 8 seeds of `RunningNodeOfTheSameHostIsEvictedAfterItsLease` failed.

| Option | Result |
|---|---|
| Always wait for the lease | Not built. Every recovery on one machine would take up to half of `--failure-timeout` longer |
| Name the process in membership's messages | Not built. Each heartbeat grows, and a peer that only the protocol has contacted stays unknown |
| `pidfd_open` | Not built. Linux 4.18 lacks it |
| **Name the process in the handshake, and ask the kernel after a refusal** | Chosen. It adds 16 bytes each way: the process ID, and a hash of the boot ID and the PID namespace |

A zombie counts as exited. A reused process ID, another PID namespace or a missing `/proc` only costs the wait for the lease.

## An end without a record does not extend a lease

A node that learned of its job's end kept a valid lease for its workers' grace period. An isolated node with `SIGINT` ends alone, though, and
the others evict it. In the model, it ended with a lease of 24 h in all 8 seeds.

| Option | Result |
|---|---|
| Extend only after the store has recorded the end | Not built. During an outage of the store, handlers of `SIGTERM` would get at most one lease length |
| **Also extend once one quorum has sent final grants, or has provably exited** | Chosen. An end without a record sends the final grants of a stop signal, so connected nodes keep their grace period |

The extension at `--unavailable-timeout` is unchanged, and is a known issue. It assumes that only a majority evicts, but one of two members can.
The same rule there would leave the last host's workers suspended, so that none could handle `TDM_ERROR_UNAVAILABLE`.

## A start without redundancy

With one host's etcd ports blocked, or with a separate etcd cluster for each node, a job ran until its first crash. A warning came after 7 s.

| Option | Result |
|---|---|
| The proposer of epoch 1 checks the ports | Any node may propose, also the one behind the firewall, which reaches all others |
| End the job at the warning | It has started by then, and a short job succeeds or fails by chance |
| Compare etcd's cluster IDs | etcd derives the ID from its peer URLs, so default installations have equal ones |
| **Each node holds back epoch 1 until its own check passes** (`StartCheck`) | Chosen. No worker starts before all members have that epoch |

A member that is starting refuses connections too, so a closed port is refused only at `--start-timeout`. A cluster that lacks the job's
record is refused at once, because its reads are linearizable. A store that does not answer proves nothing, and delays the start by at most 3 s.

## Rasters

A netCDF variable was written with a scale, with centimetres and with `positive = "down"`, converted with `gdal_translate` 3.6 into 32 formats,
and flooded. Before the change, 16 formats gave another area than the original with status 0 for at least one of them.

| What the conversion leaves | Formats | Decision |
|---|---|---|
| The declarations | GeoTIFF, netCDF, VRT, ASCII grid, Surfer, Erdas Imagine, PCRaster; ENVI and EHdr with `units` only as an attribute | Accepted |
| `scale_factor` as an attribute, whether or not it was applied | Any, with a floating-point type | Needs `--scale`. The file of `-unscale` has the same attributes as that of a textual `scale_factor` |
| Attributes such as `z#scale_factor` on the file, and none on the band | GeoPackage, Zarr | Needs `--scale`, `--elevation-units` and `--positive`. Applying them would be a guess at the variable, and at whether they were applied. The first version refused any such attribute, and with that the ordinary output of `gdalwarp -dstalpha` |
| Some declarations, or resampled values | BT, RST, GRIB, ISIS3, PDS4, FITS and others | Not in the list of formats, so they need the same three options |
| A malformed no-data value, which GDAL reads as 0 | ZMap | Refused |
| Nothing | XYZ, SAGA, BAG | A valid file with other contents. It is a precondition in flood.md, and the default unit is printed |

A list of all accepted attributes would refuse most published grids, which have free text such as `sdn_parameter_urn`. Only a number
can be a scale, an offset or a no-data value, so the list covers numeric attributes of the band.
`--scale` takes both numbers, because a default offset of 0 would silently replace a declared one.

## Snapshots without `lineage_id`

A manifest names its parts by random IDs and checksums, so the parts of two jobs never mixed. But all manifests without `lineage_id` counted
as one job's, and `--resume` took the one with the highest barrier. Their `job_id`, which 0.1.0 already wrote, now stands for the lineage.
A single job's directory opens as before. One that has the last generation of an old job and the first of its old successor is refused until one is moved.

## Four reports that were said to be no bugs

| Report | Experiment | Decision |
|---|---|---|
| `ExitStack.callback(lock.release)` commits after another callback has raised | Half of a critical section was committed. `sys.exc_info()` is empty there, but the stack passes the exception to the frame that calls the callback | **The argument was wrong.** `release()` now finds that frame, and commits nothing |
| A `target, contiguous` argument is a copy | Without Tidemark, gfortran 12 passes another address at `-O0`, at `-O2` and with `-fno-inline-arg-packing`, and the same address without `contiguous`. The library sees only a read before the call and a write after it | A precondition in fortran.md. `-fcheck=array-temps` reports exactly the calls that copy. `-Warray-temporaries` gave 3 warnings for that one call, and is too broad to be forced on users as an error |
| All markers are lost | With a shared run directory the restart is refused. Without one, it prints the lines of a first start | A precondition in guarantees.md. Refusing it would refuse every first start |
| An XYZ list ends after a row | Its bytes are those of a smaller grid, which floods alike | A precondition in flood.md. Requiring a final newline would find only cuts inside a number, and refuse files that editors write |

## A commit before the detection of a failure

guarantees.md said that no commit is acknowledged after a failure until the copies are complete. A commit that needs no answer from the
failed machine is acknowledged until the failure is detected. Waiting for every home's backup would not help: the backup can stop just after
its answer, and the primary's crash still loses the shard. The manual now counts overlapping failures as simultaneous, and
`second_failure_before_recovery` tests both sides of that boundary.
