# Eight broadcasts of 1 MiB were refused

Finding: `eight_full_broadcasts_are_refused`, by the tester of the clients and connectors (a model).

- **Symptom.** A commit with exactly `TDM_MAX_CONTRIBUTION_SIZE` of broadcasts ended the job.
- **Cause.** The limit counted the word with each broadcast's size, and its padding.
- **Fix.** It counts the program's bytes.
- **Test.** The script.
