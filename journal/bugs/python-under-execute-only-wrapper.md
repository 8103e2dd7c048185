# Python finds no library under an execute-only wrapper

Found by seed 6113 of the contract's combinations, which a developer (a model) ran.

- **Symptom.** Without any fault, `tidemark.Worker()` raised `libtidemark.so.0: cannot open shared object file`, if the installation was outside the loader's paths.
- **Cause.** The package looks for the node among its ancestors. It stopped at the first one whose `/proc/PID/exe` is unreadable, which it took for
  another user's process. That of an execute-only program is unreadable too.
- **Fix.** It omits such an ancestor, and continues with that one's parent.
- **Test.** The row `python_under_untraceable_wrapper`, whose undisturbed job fails without the fix.
