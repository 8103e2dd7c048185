# `fortran_section_is_miscompiled`

The script ran three forms in one program, and took every error for a missed trigger. It now runs each by itself. `TRANSFER` must give the right sum. The other two must give that, or an error
with the line and no result. The new script fails with the earlier plugin.

A model that did not write the change checked it by reading, and accepts it with a reservation. It is as strict about wrong results: each form that ends with 0 must have the right sum, and
the control is unchanged. It is weaker in one respect: the old script passed only with three right sums, and the new one accepts an error for two forms. The old script was wrong only for the
promise "the right value, or an error with its line", which is the one that the plugin makes. Those two valid programs still do not run. The script checks neither the line of the
pointer form's error nor the text of the associate name's; `CompilerSupport.MiscompiledSectionsAreRefused` checks that text.

`fortran_component_section_is_miscompiled` expected "the sum 50, or an error", but its script failed at any compile error. It now accepts the plugin's error for the polymorphic form, and still runs the other form.
