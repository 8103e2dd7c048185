# Open: limits of a resume that the library cannot remove

Found by reading the design (K10 and K12 of the known bugs), by a model.

## Symptom

A resume with another worker count does not detect per-rank elements in a region of fixed size, so a program
that adds up `sums[0..worker_count)` gets a wrong result.

On local disks each part has one copy, and a corrupt page makes `--resume` refuse and name the manifest to
remove.

## Cause

A program that keeps `sums[rank]` makes the same calls and writes the same bytes as one that gives each of its
ranks one cell of a small grid. The first must be refused and the second must resume, so no check in the
library can tell them apart. It needs a declaration by the program, such as a size that depends on the worker
count.

Pages are verified while the homes install them, and an installed generation cannot be exchanged for another.

## Fix

None. A fallback after a corrupt page would need a pass over all pages before the plan, and a second copy of
each part would double the disk traffic. Neither was built.
