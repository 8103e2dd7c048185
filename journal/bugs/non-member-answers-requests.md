# An evicted node 0 answered that the job had not formed

Findings: `requests_while_node_zero_is_evicted`. Found by the tester of the operator's tools, a model.

## Symptom

While node 0 waited to rejoin, about one in four of `tidemark status` and `tidemark snapshot` got that answer.

## Cause

Node 0 accepts requests without a configuration, which is meant for the job's start. It competed with the
members.

## Fix

A node without a configuration accepts only requests that it has seen waiting for 1 s. A node that wakes with an
old configuration can still accept a request and be evicted before its reply; the commands repeat such a
request.

## Cost

Before a job has formed, `tidemark status` takes 1 s longer.

## Test

The script.
