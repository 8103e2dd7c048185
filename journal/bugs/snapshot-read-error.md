# A read error in one generation refused the other

Findings: `read_error_in_newest_snapshot`. Found by the tester of the open leads, a model.

## Symptom

`EIO` from a manifest or an index made `--resume` and `export` fail, although the other generation was intact.

## Cause

Only missing data and wrong checksums counted as damage.

## Fix

`EIO`, `EBADMSG` and `EUCLEAN` from opening or reading a snapshot's file are damage too, for the resume, the
export and the cleanup. Errors such as `EACCES` still refuse, because they say nothing about one generation.

## Test

The script, on a FUSE file system.
