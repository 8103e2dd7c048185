# The probe of a window's memory

| Test | Change | Reason | Old verdict | New verdict |
|---|---|---|---|---|
| `tiles.TiledArrays.UnusedCellsNeedNoMemory` | Reads its cell before `mincore`, and checks that call's result. The bound of 512 pages stays | A closed chunk is now unmapped instead of protected, so `mincore` failed and counted no page | Failed after that change | Passes |

A tester (a model) that did not write the change accepts it: the bound is unchanged, and the probe can no longer fail unnoticed.
