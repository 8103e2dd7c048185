# A conditional removal of a local file lost the rank

Found by the tester (a model) of the fixes in bug-local-changes-not-tracked.md and bug-local-link-not-tracked.md. Both had caused it.

- **Symptom.** On another host, a rank was lost after `if [ -f FILE ]; then rm FILE; fi`, after `rm` in a branch or a loop, and after `tee -a` on its own log.
  One that removed each listed symbolic link got `ENOTEMPTY` from `rmdir`.
- **Cause.** `then` and `do` counted as programs, and the operands of those, `[`, `for` and `tee` as inputs. A listing had a lost link that `lstat` did not find.
- **Fix.** Those keywords are skipped. `tee` has no input, nor has a successful script that only tests and removes one operand. `lstat` finds a link
  that a listing has returned. If the rank has examined and kept the link, `rmdir` loses it, with the path.
- **Not covered.** `test -e FILE && rm FILE` has another exit status on that host, so it still loses the rank, as does `find . -name FILE -delete`.
- **Test.** `conditional_removal_loses_rank`.
