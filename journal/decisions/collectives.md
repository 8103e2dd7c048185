# Array reductions, broadcasts and weighted partitions

Ports of real solvers needed one slot for each gauge, converted counts to doubles, took two barriers to find the cell that limits the time step, and copied the flood
solver's partition.

| Option | Verdict |
|---|---|
| Blocking calls like MPI's, on a hidden region | Not built. Each adds a barrier to the step, and a rank that starts again in `main` would skip the call and lose its result |
| Build them from the existing scalar slots | Not built. A minimum of 64-bit integers and a location cannot be composed from reductions of doubles in one barrier |
| An index in the key of each element | Not built. The partial results are one sorted vector, so an array in a lower slot would be inserted in quadratic time |
| **A key has a kind, and a value is an array of words** | Chosen. Commits, recovery, split barriers and snapshots carry them unchanged |

Every kind must be commutative and associative down to its encoding, because a replay compares a hash of the contributions. So an overflow is decided only for the
total, and two different broadcasts leave no bytes, only a flag. A property test checks the encodings under random orders and trees. A manifest with scalars only is unchanged.

Milliseconds for a contribution, a barrier and the result, from Python with 2 nodes and 4 workers (one run, on a loaded machine):

| Elements | 0 | 1 | 1,000 | 131,072 |
|---|---|---|---|---|
| Maximum | 0.23 | 0.24 | 0.44 | 30 |
| Sum | 0.20 | 0.20 | 2.1 | 341 |

An exact sum allocates its digits for each element and each copy. A flat array of digits would remove that; it has not been tried.

The partition has the flood solver's cuts, which both now share. An optimal chain partition would gain less than one row for each part.
