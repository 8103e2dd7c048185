# A global lock, shared pages and the slowest steps at full size

## Questions

Emulated networks explain only part of these times, so only 64 real machines with 48 GB can answer:

1. A step in which all 256 workers take one lock takes 3.0 to 4.6 s, and emulation explains 2.0 s. Where does the rest go, and what do early connections and early release leave of it?
2. Why do columns in ordinary regions need 40 s to start and 40 s for the final read, and does the page order shorten their steps as much as on one machine?
3. Where does the time of a snapshot and of a recovery go?
4. Are row strips as fast as with 98936ca6, and is memory flat over 2,000 steps?

With 1,000 nodes on 250 machines: does a step with the global lock take at most 2 round trips per node, how long does a snapshot take, and do the four nodes of a lost machine leave in one epoch?
