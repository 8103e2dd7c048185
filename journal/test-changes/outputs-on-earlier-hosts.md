# Outputs that stay on an earlier host

See [the bug](../bugs/closed-local-output.md).

The row `common_inputs_and_outputs` required status 0 although two outputs of the rank existed only on the failed host. It is now two rows with its fault and its calls.
Under the old name, each step also removes its file, and the result must be exact, so a false conflict in the common directory still fails it. `kept_common_outputs` is the
old program, and must be unverified with the names of those outputs as its first cause.
