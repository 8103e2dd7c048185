# A resume on another host missed a changed input in a common directory

Finding: `changed_common_input_resumes_silently`, by the tester of the operator's tools (a model).

- **Symptom.** The output mixed two versions of the input, with status 0.
- **Cause.** The check dropped the state of each file on another host's own disk.
- **Fix.** Before its first rank starts, each node compares its copy of every such input in a `--common-directory`.
- **Cost.** Each node reads those inputs once per resume. An input of over 64 MiB has no checksums, so only its size is compared.
- **Test.** The finding's script.
