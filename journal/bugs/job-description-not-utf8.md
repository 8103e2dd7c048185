# A directory name that is not UTF-8 stopped `tidemark run`

Findings: `directory_name_not_utf8`. Found by the tester of the leads, a model.

## Symptom

The job ended at its start with an exception of the JSON library.

## Cause

The launcher sent its options to the nodes as JSON text.

## Fix

It sends them as MessagePack, whose strings the library does not validate.

## Cost

The launcher and `--remote-executable` must both have this change.

## Test

The script.
