# Tests of repeated filters

No filter runs twice, so the comparison of a repeated filter's text was deleted. These tests of
`StreamMergerTest` covered only that comparison, and were deleted with it:

- `RestartedFilterMayAddOtherTimes`
- `RestartedFilterMayAddTimesOfAnotherWidth`
- `FailureDuringALongFilterRepetitionLosesNoLine`
- `LineThatAFilterRepeatsWithOtherLettersIsADivergence`
- `ShorterEpilogueOfAFinalizedProgramIsPrinted`
- `LineThatBypassesTheFilterIsNotTakenForARepetition`
- `SummaryAfterAKilledProgramDoesNotHideTheFinalOne`
- `FilterRepetitionThatIsShiftedByWholeLinesIsADivergence`
- `MissingOverlapIsADivergenceIfItIsRequired`

So was `tests/restart/invocation_test.cpp`, which covered the arguments of a repeated wrapper.

## Reviewed by a model that did not write the change

From the diff: accepted. These tests used only the deleted comparison, and the rows `sed`, `tee_append` and `error_filter` require an unverified job instead.

Not checked: the cases of `invocation_test.cpp`.
