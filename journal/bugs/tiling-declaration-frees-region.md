# A tiling's declaration freed regions early

The tester of the clients and connectors, a model, found it.

**Symptom.** A rank called `tdm_free_region`, which acts at the next barrier. All ranks then declared a tiling, mapped that region to fill their tiles, and read zeros with status 0.

**Cause.** The declaration's internal barriers committed the program's pending frees, as did those that redistribute an array after a resume.

**Fix.** `Worker::wait_internal_barrier` withholds the program's requests, and takes the library's own frees as an argument. Refusing the declaration would have kept a
repartition from freeing its old array first.

**Test.** `tiling_declaration_frees_region`.
