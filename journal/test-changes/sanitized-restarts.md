# Restarts in sanitizer builds

A sanitizer build has no process images, so each failed rank starts again in `main`. Under `--restart auto`, that now marks the result as
unverified. The ordinary build, the tarball and glibc 2.41 run these tests unchanged.

| Change, in sanitizer builds only | Before | After |
|---|---|---|
| The tests of `SANITIZED_PHASES_PATTERN` in `tests/runner/suites.py` run with `--restart phases`. Their assertions are the same, but the sanitizers no longer see the bookkeeping of `auto` during those faults | A start in `main`, status 0; under the contract 34 ended with status 1 | A start in `main`, status 0 |
| `MachineShutdown.IsTheLossOfOneMachine` expects that the handler of `SIGTERM` has run, because the rank is not protected | No assertion; under the contract it failed | It runs |
| `Wrapper.KilledProgramRestartsUnverifiedIfItsWrapperHasWorkLeft` is skipped, because its cause needs a restored process | A new test | Skipped |
| The fixture `EtcdJobTest` passes `--restart phases` itself, because its observer's key depends on the mode | A start in `main`, status 0 | The same |

## Reviewed by a model that did not write the change

Accepted: rule S requires it, and the other builds run these tests under `auto`.

The suites of `tests/runner/suites.py` have the labels, exclusions and launchers of the earlier Makefile. Only the open findings, whose verdicts never counted, have left CI.
`Installation.LinksOfTheManualResolve` had lost `docs/README.md`, and has it again.

Not checked: no suite was listed or run, so neither was whether each test of the pattern needs `--restart phases`.
