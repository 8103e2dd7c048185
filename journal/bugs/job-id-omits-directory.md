# `tidemark node` joined the job of another directory

Findings: `node_joins_job_of_other_directory`. Found by the tester of the operator's tools, a model.

## Symptom

Each host ran one line in several directories in turn. After one crash that host was one directory ahead, and the next
job printed a sum of two directories' inputs, with status 0.

## Cause

The default job ID hashed only the layout and the program's arguments.

## Fix

It also hashes the physical working directory and the paths of `--run-directory`, `--snapshot-directory` and `--resume`.

Comparing a node's directory with that of its own earlier incarnation would not suffice: after its start timeout the host
is ahead all the same, and forms a new job with the others.

## Cost

Nodes with different directories need a `--job-id`. Jobs that differ only in the environment or in the contents of files
still need one each, because such a start is what the restart of a node looks like.

## Test

The script.
