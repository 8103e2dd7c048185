# Committed pages read as zeros

The testers of the core and of races in shared memory, both models, found two ways to it. Both gave status 0, and a thread then committed over the acknowledged value.

| Finding | Cause |
|---|---|
| `dropped_page_reads_as_zero` | A dropped page was inaccessible only through its guard marker. If a stager's fault on an adjacent page mapped it again during the hole punch, the kernel unmapped it once more from all mappings, and removed the marker too |
| `thread_reads_zeros_after_restart` | After a replay, the new and empty view was mapped readable for valgrind's sake, and only then protected. The program's threads ran meanwhile |
| A lead of the same tester | `ReplayView::remove_pages` punched its hole while the revocation was still pending |
| Another one | After an eviction, a tiled window's chunk had no mapping. If the kernel then refused guard markers, as after `mlockall`, the rank ended |

**Fix.** One rule: no page is accessible at any instant while its contents are not current. `PageProtection` is now the only class that can punch a hole or change the view.
Its `free_pages` revokes the access, replaces guard markers by `PROT_NONE`, applies both, and then punches. The next dense fault guards those holes again.
An installation asks `get_exposed_pages`, which applies a pending revocation, instead of relying on its callers. The view is mapped with `PROT_NONE`, except under valgrind. A first version recognized valgrind by an ignored `MAP_FIXED_NOREPLACE`, which version 3.19 honors.
A window maps an evicted chunk as at first.

Punching only while no stager runs was rejected: the node maps the same file, and would have needed a handshake for each drop.

The other places held on review. The node's `WorkerView` is read-only, and the worker waits for its copies before a drop. The userfaultfd trap needs no marker, so a punch cannot open it.
A window installs its markers again after each punch, and they guard only cells that no correct program reads.

**Cost.** A drop of guarded pages takes up to two more system calls per run, and one to guard them again. `tidemark-bench --size 128MiB --steps 40` ran with four ranks on two nodes and four cores,
alternately with 98936ca6 and with all fixes up to this journal entry, with equal checksums. The machine had a load above 100, so these times in ms per step show only that no large cost exists for columns; those of rows are inconclusive.

| Layout | 98936ca6 | Fixed |
|---|---|---|
| Rows | 23.5, 27.5, 26.1 | 22.3, 32.6, 34.5 |
| Columns, which use guard markers | 250, 246, 241 | 261, 253, 233 |

**Tests.** `ExposedPages` has four reading and three faulting threads under each protection mode. Without the fix, it fails with guard markers within 0.2 s (5 of 5), and so does `AddressSpace.NewViewIsNeverReadable` (5 of 5).
`PrivateWindow.OpensEvictedChunksWithoutGuardMarkers` covers the window.

**A suspicion without a path.** The node ignores a commit's before-images only while the block's `removal_count` is unchanged (`WorkerView::copy_preserved_pages`), so removing another image first would expose outdated ones.
The worker holds its mutex from the commit's request until `reset_block` has removed all of them. After a refused commit it never gets there, but `WorkerContext::failure` then stops every fetch, drop, grant and write fault, so nothing changes the record.
