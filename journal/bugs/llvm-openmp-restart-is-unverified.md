# LLVM's OpenMP runtime made each restart on another host unverified

The tester of OpenMP regions and automatic restart, a model, found it. No contract row had used that runtime.

**Symptom and cause.** The job finished, and exited with 1: "on another host, it uses /dev/shm/__KMP_REGISTERED_LIB_161_0". The runtime opens that file in its exit handler.

**Fix.** The path classifier accepts those files, in `/dev/shm` and in `/tmp`. They serve only to detect a second copy of the runtime in one process, and the runtime accepts a missing or foreign one.
Removing the file at the start would not have prevented the lookup.

**Tests.** `libomp_restart_is_unverified`, and the contract row `llvm_openmp`.
