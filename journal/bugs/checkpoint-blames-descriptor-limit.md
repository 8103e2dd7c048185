# A checkpoint without a file blamed `ulimit -n`

Found by the tester of the clients, a model.

**Symptom.** A second thread started subprocesses while its rank committed. The job said that the node had no free descriptor.

**Cause.** The subprocess ended the protection after the checkpoint had opened its file, which closed that file. The worker then only
measured the image, and reported a checkpoint without a descriptor.

**Fix.** The file is opened under the worker's mutex. If it is closed when the threads are suspended, the checkpoint fails with the
true reason, and is retried at the first commit after the operation.

**Test.** `checkpoint_blames_descriptor_limit`.
