# A wrong option changed the files or the journal before the resume was refused

Leads of the tester of the operator's tools (a model).

- **Symptom.** A wrong `--base-address` was refused after the rollback. A plain program that was started with `--ignore-images` failed, and made the correct resume unverified.
- **Cause.** The address was compared when the pages were loaded, and the journal was marked when a rank started.
- **Fix.** The address is compared with the other options. The mark follows the initialization of a rank that can use the memory alone.
- **Cost.** None.
- **Test.** `refusals_change_no_file` and `ignored_images_start_in_main_without_rollback` in `tests/resume/refusal_test.py`.
