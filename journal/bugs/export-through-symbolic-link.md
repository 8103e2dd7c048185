# A failed export truncated the target of a symbolic link

Findings: `export_through_symbolic_link`. Found by the tester of the open leads, a model.

## Symptom

With a corrupt page, `--output latest.npy` left 128 bytes of the earlier export to which the link pointed.

## Cause

A link was opened with `O_TRUNC`, like a device.

## Fix

The command follows the links and replaces their target by a rename. Only devices, pipes and open descriptors
such as `/dev/stdout` are written in place.

## Cost

The target's directory must be writable.

## Test

The script, and `Export.SymbolicLinkKeepsItsTargetAfterAnError`.
