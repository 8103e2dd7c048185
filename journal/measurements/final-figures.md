# The figures of the manual, and 1,000 nodes with one lock

## Questions

One machine holds neither 48 GB with its copies nor 1,000 nodes with their own cores, so only real machines can answer:

1. With 1,000 nodes on 250 machines, does the job with one global lock finish, now that nodes back off from the store, and how long is a step after the first twelve?
2. What are the manual's figures at 48 GB on 64 machines, and at 192 GB on 256, with the code that it describes?

## 1,000 nodes with one lock

One run with 50425298: four nodes on each of 250 machines of two cores, 1,000 workers, `--size 4GB --global-counter`, 26 steps, round trips from 2 ms.

The job finished after 352 s with the serial checksum. It stayed in its first epoch, and all nodes exited with 0. So the earlier job of 22 steps had been slow, and not hung.

| Steps | Seconds each |
|---|---|
| 1 to 12 | 42, 23, 23, 17, 16, 16, 12, 13, 16, 13, 10, 9 |
| The other 14 | 7 to 12, with a median of 8.9 |

**The steady state misses the target of two round trips per node, about 4 s, by a factor of 2.2.** A handover takes 8.9 ms. The one machine that I sampled was 89% idle, and a tenth of its 1,742 connections
had round trips of 7 to 23 ms. The queue has another order in each step, and a node keeps at most 768 descriptors for its connections to 999 peers. Which of these costs how much was not measured.
The collapse on machines of one core did not occur here, and that configuration was not run again.
