# A job did not notice that its external etcd refused writes

Findings: `external_etcd_refuses_writes`. Found by the tester of the operator's tools, a model.

## Symptom

The cluster of `--etcd-endpoints` had reached its quota. The job reported `healthy`, and the next crash ended it.

## Cause

The periodic check only read the key.

## Fix

It also sends a swap whose expected version cannot exist. etcd checks the quota and the permissions of that
transaction as of any other, and changes nothing.

## Cost

Each check adds a small entry to the cluster's Raft log, at most 4 per second and job.

## Test

`SiteStoreTest.CheckChangesNothingAndFindsAMissingWritePermission`, and the script for the quota.
