# Two sources of random failures in the contract's driver

Neither has failed a full check. Each was seen once on a loaded machine.

| Cause | Change |
|---|---|
| In `no_run_directory_and_same_node`, three nodes appended to one file. A node with one worker prints an incomplete line after 1 s, so a slow step joined the lines of two nodes | Each node has its own file for standard output. The row leaves its incomplete line there, where no message of the node can follow it |
| A file on the emulated shared file system had the same inode number as its FUSE node ID, by chance. Tidemark then takes the numbers for unstable, and marks the result | The driver uses up 3,000 inode numbers first. The false mark is a known issue |

A tester (a model) that did not write the change accepts both. The row keeps its fault, which hits while a line is incomplete, and still compares both streams.
