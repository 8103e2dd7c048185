# Equal copies of a large common input make a restart unverified (open)

Finding: `equal_unhashed_input_is_unverified`. It was a known issue without a test, and its auditor (a model) wrote the script.

- **Symptom.** The job printed the right result, and ended with 1.
- **Cause.** The failed host's copy can no longer be compared.
- **Fix.** None was built. The mark is [the fix](differing-common-input.md) for differing copies, which no surviving host can tell from equal ones.
- **Test.** The finding's script shows the bug, and its control passes.
