# A job starts although its nodes use different etcd clusters

Findings: `separate_etcd_clusters_lose_job`. Found by the tester of the operator's tools, a model.

## Symptom

`--etcd-endpoints` leads each node to another cluster, as `localhost:2379` does with a distribution's default etcd
service. The job starts, with a warning that names other causes, and the crash of node 0 ends it.

## Cause

Only `DirectoryStore` has an identity that `Formation::handle_announcement` compares. The other nodes take the first
record from their peers, and their own stores stay empty.

## Fix

None yet.

## Test

The script.
