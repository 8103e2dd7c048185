# Heuristics, each timed alone

**Problem.** Several heuristics were added together with other changes, so nobody knew what each gains.

**Method.** One build of `8ae7241` had an environment variable that switched each one off. The variants
alternated three times on loopback, on a 32-core EPYC virtual machine that ran nothing else. Its host was busy in
the third round. Cells are the median step of each round in ms, unless stated.

| Heuristic | Workload | On | Off | Verdict |
|---|---|---|---|---|
| Deferred refreshes | Tiles, 512 MiB, 8 nodes | 104, 103, 148 | 120, 119, 216 | Kept |
| | The same on 4 nodes with 16 workers | 104, 103, 148 | 123, 124, 158 | |
| | Columns, 512 MiB, 8 nodes | 293, 269, 257 | 294, 275, 271 | |
| | Columns, 256 MiB, 4 nodes with 16 workers | 279, 240, 251 | 307, 263, 275 | |
| Partial images | 4,096 locks by Zipf's law, 12 nodes, 1 ms round trip: operations per second | 3,994, 4,216, 1,782 | 3,360, 3,553, 1,823 | Kept |
| | The same on loopback, 8 nodes | 15,370, 19,270, 13,670 | 14,160, 18,330, 13,870 | |
| Streaming back-off | Three passes over 64 MiB between barriers, 2 nodes, busy machine: GB sent in 30 steps | 1.12, 1.28, 1.34 | 2.22, 2.23, 2.46 | Kept |
| | `staged`, 512 MiB | 80, 79, 84 | 81, 80, 84 | |
| | Red-black relaxation, 1 GiB, 4 nodes | 99, 105, 96 | 101, 103, 97 | |
| Suspension of streaming | Rows at 100% wet, 512 MiB | 51.9, 48.8, 61.3 | 51.2, 48.7, 58.7 | **Removed** |
| | `staged` | 80, 79, 84 | 79, 81, 81 | |
| Refresh credit | Rows, 8 MiB, 3,000 steps | 3.54, 3.08, 5.47 | 3.46, 3.02, 5.75 | **Removed** |
| | `table`, 2 MiB, 3,000 steps | 2.59, 2.09, 2.61 | 2.55, 2.10, 2.64 | |

- The *suspension* reopened a whole extent when a kernel returned to its last rows, and delayed all later
  streaming, to keep huge pages whole. Commit `55fc2b3` is the last that has it.
- The *refresh credit* invalidated a block after 1,024 refreshes. It saved no byte, and caused 20 to 35 more
  fetches in 3,000 steps: `UseEstimator` drops unused pages much sooner.
- Wrong guess: that `staged` and red-black relaxation need the back-off. They put a barrier between their passes,
  and sent the same bytes without it. Only a program that was written for the purpose showed its gain.

The simulator drew the credit for each seed, and now draws the limit of deferred refreshes instead. That
changed the scenarios enough to expose a lost write: converting a checked record dropped an edge byte that the
home's page happened to have already, and an earlier interval, applied later, overwrote it (`55fc2b3`).
