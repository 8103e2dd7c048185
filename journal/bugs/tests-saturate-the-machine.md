# Tests that saturate the machine starved each other

Found by CI: `system.RelayedLaunch.OutputAndReportsOfAllNodesArrive` failed under AddressSanitizer.

- **Symptom.** The job succeeded, but was not silent: two nodes warned that node 4 had not answered within 5 s.
- **Cause.** The warning was true. In a new build directory ctest has no costs, and starts the six tests of 40 nodes together,
  beside the simulator and the tarball's tests. The test took 18 s instead of 4. A directory that has run its tests before
  orders them by duration, which separated them, so local runs passed. Six copies on four cores gave the same warning.
- **Fix.** `EXCLUSIVE_TESTS` run alone, and CI runs its goals one after another: beside the simulator, an etcd job took 211 s instead of 90. No test's limits or workload changed.
  `bindings.Aquifer.*` is exclusive too: its two OpenMP jobs checkpoint at each commit, and took 441 s beside the fault tests, with a deadline of 240 s each.
  CI also runs 17 tests at once instead of 25: beside a few compilers, one wait of a fault test took 130 s of its 150.
- **Lesson.** Run the last CI in a new checkout.
