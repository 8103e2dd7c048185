# Memcheck reports correct accesses to a tiled array

Finding: `valgrind_reports_tiled_accesses`, by the tester of the clients and connectors (a model). It is open.

- **Symptom.** An access to a declared cell that opens a chunk gives "Invalid read of size 8".
- **Cause, from reading.** A window is inaccessible from its creation on. `map_view_part` avoids that state for regions,
  but `WindowMemory` does not.
- **Fix.** None was tried. The finding's `FINDING.md` has a proposal.
