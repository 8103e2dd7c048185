# The row `tee_with_silent_command` could kill a rank inside its command

The row failed in 4 of 12 runs on a loaded machine, and before the latest changes in 1 of 8. Each time, rank 2 was unverified because "it runs a subprocess again".

**Why the test was wrong.** After the first fault, ranks 1 and 2 share a host. The second fault killed that host when rank 1 had reached `step5`, and nothing orders that point after rank 2's `system` of the same step.
A rank that fails inside a command is unverified, as the row `running_command` requires.

**The replacement** has three faults instead of two. The first is unchanged. At `step4`, between its command and its commit, only the restored process of rank 1 is killed. At `output5`, between two barriers, its host is.
The outcome and the comparison are unchanged.

## Reviewed by a model that did not write the change

The tester of the compilers found the reason sound and the comparison unchanged. It noted that the restored rank now fails after its command only by the loss of its process, and no longer by that of its host.
