# The probe of a window's memory

| Test | Change | Reason | Old verdict | New verdict |
|---|---|---|---|---|
| `tiles.TiledArrays.UnusedCellsNeedNoMemory` | Reads its cell before `mincore`, and checks that call's result. The bound of 512 pages stays | A closed chunk is now unmapped instead of protected, so `mincore` failed and counted no page | Failed after that change | Passes |

A tester (a model) that did not write the change accepts it: the bound is unchanged, and the probe can no longer fail unnoticed.

# Tests of the poison, after single steps

A rank's first accesses are now [checked one by one](../decisions/tile-checks.md), which reports a wrong read earlier, and with another message. No expectation has changed.

| Tests | Change | Reason |
|---|---|---|
| `tiles.WrongDeclaration.*` with the scenarios `access_double`, `access_float` and `unnoticed`, and `bindings.TiledArrays.NumpyHidesNoComparisonWithAnUndeclaredCell` | The rank first accesses its own cell 9,000 times | They still test the poison and the trap, and not the new check |
| `tiles.TiledArrays.UnusedCellsNeedNoMemory` | The same, and `mincore` gets the start of the array's first page | A single step unmaps the chunk, and an array no longer starts at a page boundary |
| `tiles.TiledSnapshots.ResumeOnlyWithTheSameWorkerCount` | Replaced by `ResumedTiling.KeepsTheSerialResultWithEachWorkerCount` and `ResumeWithAnotherWorkerCountRefusesALossOfCells` | The refusal that it expected has become a feature. The first still resumes with the same count |

A model that did not write these changes accepts them from reading. The added accesses only lead past the new check, and the replacement keeps the resume with an equal count.
