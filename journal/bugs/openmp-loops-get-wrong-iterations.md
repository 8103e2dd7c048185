# OpenMP loops repeated iterations, or lost their chunk size

The tester of OpenMP regions and automatic restart, a model, found both. They needed no fault, and gave status 0.

**Symptom.** Under LLVM's runtime, a dynamic loop of 4 x 10^9 iterations ran 5 x 10^9, or never ended. With GCC's code on that runtime, `schedule(dynamic, 100)` gave each thread one block.

**Cause.** The wrappers passed each loop to the runtime's static schedule. LLVM's computes the next chunk in the index's own width, and its `GOMP_loop_static_start` ignores the chunk size.

**Fix.** `static_schedule.cpp` hands out the chunks itself, for both interfaces, from an iteration count with saturating arithmetic. The runtime gets an empty loop, or none.
A thread's loop is tagged with its nesting level, so a nested region cannot take its chunks, and each end of a loop or region ends a cancelled one.

A first version left `schedule(runtime)` with `static` to the runtime. The new test then showed that LLVM 14 runs no iteration of GCC's descending unsigned loops, also without Tidemark. All schedules now take one path.

That version also tagged a loop with its phase, to end cancelled ones. A new tester, a model, found that it ran no iteration of `parallel for` with `linear`, or with one variable in `firstprivate` and `lastprivate`:
GCC puts a barrier before the first chunk there.

**Tests.** `combined_loop_skips_iterations`, `dynamic_loop_repeats_iterations`, `gcc_loop_loses_chunk_size_with_libomp`, and `test_loops_keep_their_iterations_and_chunks`, which runs about 100 loops with each of the three pairs of compiler and runtime.
