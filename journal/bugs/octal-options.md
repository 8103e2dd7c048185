# Options with a leading zero were octal

**Found by** the tester of inputs, the flood application and installation, a model. `tidemark drain --node-index 010` drained node 8, and an empty value node 0.

**Cause.** CLI11 converts integers with base 0. `tidemark` had its own decimal parser for every other option; `tidemark-flood` and the benchmarks had none.

**Fix.** The drain uses that parser. The other programs call `require_decimal_integers`, which covers every integer option that they have.

**Tests.** `drain_reads_node_index_as_octal`, and the cases `0x2` and `010` among the flood application's invalid options. **Cost.** Hexadecimal values are refused.

**A regression.** The first version also refused sizes with a unit, such as `4MiB`, which the benchmarks' tests showed.
