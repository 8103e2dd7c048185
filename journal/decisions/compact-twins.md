# Compact twins

**Problem.** A column strip of a 48 GB grid changes 512 bytes of each of its pages, but kept a whole private twin of each until
the commit. Twins and the workers' heaps took 2.7 of 13 GB per machine.

| Option | Verdict |
|---|---|
| Free the twin once its page is staged | Impossible. A later write or a merge needs the old bytes, and the node has only the new ones |
| A masked record of the old bytes | Not built. It needs a second comparison of the page, and helps only pages with several distant changes |
| **The range from the first to the last changed byte** | Chosen. The page's masked record names it, and the rest of the twin equals the page |
| A separate array for those ranges, as in the prototype | Replaced. Packing them into freed twins needs no second rule for trimming and accounting |
| The faulting thread stages every block, as in the prototype | No clear change of the step in one run. It would leave the stagers idle where cores are spare |
| **It stages only while the queue has 16 MiB of private twins** | Chosen. It would do that work in the flush anyway. Making it wait instead would idle its core |

The prototype took new space whenever it staged a page again, without a bound. A page now gets one compact twin per interval.
A flush compacts nothing, so small critical sections do not pay. A page that equals its twin frees it.

## Results

The [scaled model](dense-blocks.md#the-model), three alternating runs. The figures are multiplied by 8, which also multiplies the
constant 16 MiB of each worker: about 0.4 GB of the second row would be absent at full size.

| | Twins and workers' heaps, GB | All memory, GB | Processor s per step |
|---|---|---|---|
| Whole twins | 2.7 | 13.1 to 13.2 | 12.4 to 12.9 |
| Compact twins | 1.3 to 1.5 | 11.8 to 12.1 | 12.2 to 13.1 |

**Tests.** `CompactTwins.*`, `CompactTwinsAtTheLimit.*` and `TwinCompaction.*`.
