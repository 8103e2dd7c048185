# `CompilerSupport.SpanOfAPointerIsUsedOrRefused` is deleted

It tested the plugin's use of spans at run time, which [was undone](../bugs/gfortran-plugin-reads-undefined-spans.md). The test was right, and the bug is open again:
`fortran_component_pointer_loses_span` is expected to fail. The test's case for `rank (*)`, whose repair stays, is now `CompilerSupport.AssumedSizeRankPassesItsData`, with the same values and options.
