# An invalid address as a path gives SIGSEGV instead of EFAULT (open)

Finding: `invalid_path_address_crashes_rank`. It was a known issue without a test, and its auditor (a model) wrote the script.

- **Symptom.** The job ended with 139.
- **Cause.** The handler of the system call reads the path before the kernel does.
- **Fix.** None was built. Probing each path first would add a system call to every call with a path.
- **Test.** The finding's script shows the bug, and its control passes.
