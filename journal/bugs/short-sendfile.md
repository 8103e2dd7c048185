# sendfile() and copy_file_range() copied only 256 KiB

Finding: `single_sendfile_call`, by the tester of the leads (a model).

- **Symptom.** A program that made one call and tested only for -1 got a truncated copy.
- **Cause.** The call log needs the bytes, so `run_copy` made one read and one write of its buffer.
- **Fix.** It repeats them until the count, the end of the file, a short write or an error. It has no cost.
- **Test.** The finding's script.
