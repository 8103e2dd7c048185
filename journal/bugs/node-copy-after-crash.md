# The nodes' own output lacks or repeats lines after a crash

Finding: `node_copy_lacks_lines_after_crash`, which stays open. It was a documented precondition, and a model wrote the script.

**Symptom.** Without a launcher, a machine crashes while its `ssh` or `srun` holds text that its node has written. The survivors warn and exit with 0, and that text is missing.

**Why no node can fix it.** Take two runs that are equal until a forwarder has read line L from the node's pipe. In the first, the forwarder sends L and the machine then crashes. In the second,
the machine crashes before it is sent. The forwarder tells the node nothing in either run, so every message, file and timeout that the survivors can observe is the same, and they act
the same. If they print L, the first run has it twice. If they do not, the second lacks it. That holds for whichever node prints L, and whenever it does. Only a reader that acknowledges
by offset tells the runs apart, as `tidemark run`, `tidemark output` and `job.sbatch` do.

**What remains possible.** None of these was built.

| Option | Why not |
|---|---|
| The successor prints the stored output again | A forwarder's buffer has no bound, so it would have to repeat the rank's whole output. The copy would be wrong in every restart instead of some |
| One node prints everything at the job's end, and its failure gives status 1 | A long job would show no output while it runs |
| Status 1 after each such restart, unless the job has `--no-output-copy` | Every job that follows the manual's command line would fail after one crash, although its files and its stored output are exact |

The loss is not silent: the job names the rank and the command that prints the exact output, and the `ssh` or `srun` that has lost the text does not exit with 0 either.
