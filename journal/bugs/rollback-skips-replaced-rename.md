# The rollback took another program's file for one that it had renamed back

Finding: `rollback_skips_rename_of_replaced_file`, by the tester of the operator's tools (a model).

- **Symptom.** The job had renamed an input, and another program had archived it and delivered the next one under the old name. The resumed job used that, with status 0.
- **Cause.** `plan_rename` took any file at the old name, with none at the new one, for a rename that had not happened.
- **Fix.** It must have the record's identity. Otherwise the resume is unverified, as for any replaced file.
- **Test.** The finding.
