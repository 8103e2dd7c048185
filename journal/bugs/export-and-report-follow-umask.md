# Exports, reports and traces were readable by other users

Finding: `export_and_report_follow_umask`. Found by an outside review, a model, from reading (K59).

**Symptom.** Under umask 022, an export of a private snapshot had mode 0644, even if it replaced a file with mode 0600.

**Cause.** The files were created with mode 0666, and an export replaces its target by a new file.

**Fix.** New files have mode 0600. An export that replaces the user's own file takes its group and permissions. Reports and traces already overwrote the file itself.

**Cost.** A new file is shared only after `chmod`.

**Test.** The finding.
