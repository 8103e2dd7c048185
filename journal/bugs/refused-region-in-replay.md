# A refused region got another error in a replay

Finding: `refused_region_changes_status_in_replay`, by a tester of the core (a model).

- **Symptom.** A rank halved a size until the region fitted, and failed before its next commit. Its replay got `INVALID_ARGUMENT` for the first size.
- **Cause.** After the last commit a successor asks the node again, and the region then exists with the smaller size.
- **Fix.** The call log has the status and the message of each refusal, and a successor's own error is replaced by them.
- **Test.** The script.
