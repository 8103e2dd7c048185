# A restart under a buffering filter loses or repeats lines (open)

Findings: `wrapper_with_buffered_filter`. Found by the tester of the leads, a model.

## Symptom

With `./solver | grep -v debug`, a restart dropped or repeated lines, with status 0.

## Cause

The node numbers the bytes that leave the filter, while the replay begins at the program's position. Bytes
inside the filter at the checkpoint are lost.

## Fix

None yet. The node warns when it replays a rank whose output is a pipe to another process.

Treating such a rank as unprotected was rejected, because `./solver | tee log` is promised to restart. A fix
could keep a filtered stream in the checkpoint, as a redirected one is, and feed all of it to the new filter
with offsets from 0.

## Test

The script, which still fails.
