# An input on local disks lost the rank if it was open for writing

**Finding.** `fortran_input_on_local_disks`, by the tester of the clients, a model. Its script was lost, so the test was
written from the name.

**Symptom.** Each host had a copy of an input, which the program had opened with `O_RDWR`, as Fortran does by default. The
rank could not continue on another host.

**Cause.** The access mode alone made a file an output.

**Fix.** Such a file is an input if it has contents and its change time precedes the rank's first process. A replay fails if
the log has a write to it.

**Cost.** None.

**Tests.** `AnotherHostRefusesALocalOutputFileButReadsALocalInput`, and a new script `fortran_input_on_local_disks` with a Fortran program.
