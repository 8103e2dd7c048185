# Binary output gained a newline

The tester of the operator's tools, a model, found it.

**Symptom and cause.** `tidemark run -- ./solver >result.bin` wrote one byte too many. `LineMerger::close_source` completed each source's last line.

**Fix.** The newline is added only before further text if the launcher's standard output is neither a terminal nor the file of its standard error, or if the source has a null byte.
A `tidemark node` cannot know whether other nodes share its output, so it still completes a last line of output without a null byte, as the promise of whole lines requires.

**Test.** `binary_output_gains_newline`.
