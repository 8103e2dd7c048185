# A stop or a fallback breaks each rank's incomplete line

Finding: `stop_breaks_output_lines`, by the tester of the operator's tools (a model).

- **Symptom.** `gauge 0.4.4 depth 4942.24` became two lines, with status 0. The fixer found a second form by reading: with a run directory and the
  nodes' copy, the resumed job stored its first byte behind a hole, reported a write error and exited with 1.
- **Cause.** Only the nodes' copy gave its incomplete lines to an image. The launcher and `tidemark output` ended theirs with a newline.
- **Fix.** At a [cut](../decisions/snapshot-cut.md), the launcher and the copy withhold the line and return it, and the node reads that of the stored
  file. A stop discards these lines and truncates the files. The next job begins with them, whichever receiver it has.
  `tidemark output --follow` cannot be asked, so it omits from the next job what it has shown early.
- **Rejected.** Letting the node take the text after the last newline for every receiver. A launcher shows the line of a sole printing rank early,
  and the resumed job would have repeated it.
- **Tests.** The finding, three tests in `tests/resume/cut_test.py`, and unit tests of `StreamMerger` and the stored output.
