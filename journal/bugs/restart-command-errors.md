# `tidemark restart` failed and exited with 0

Findings: `restart_after_reinstallation`, `k31_restart_address_in_use`. Found by the testers of the operator's
tools and of the known bugs, both models.

## Symptom

The command exited with 0 although the launcher could not start the node: a child of the killed node still held
its port, or `tidemark` had been installed again and the launcher executed `tidemark (deleted)`.

## Cause

The launcher removed the request after any attempt, which the command takes for success. It also read
`/proc/self/exe` at each start of a node.

## Fix

The launcher keeps the request and tries again. After 10 s the command withdraws it and prints the launcher's
error. That timeout begins only when the killed processes of the node have exited, or after 120 s: on an overloaded
machine, a child needed over 10 s to release the port. The link is read once.

## Cost

A permanent error is reported only after 10 s.

## Test

The two scripts, and `NodeRestart.OccupiedPortIsAnErrorUntilItIsFree`.
