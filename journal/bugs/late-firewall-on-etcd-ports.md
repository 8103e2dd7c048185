# A firewall that begins after the start lets one crash end the job

- Class: lost job, without an earlier warning. Promises: B1, F7.
- Trigger: after the start, one of three hosts drops the packets for its etcd ports. Another host loses power.
- Expected: the job continues. Actual: it ends after `--unavailable-timeout`. In one run with 60 s between the faults, no node warned.
- Cause: `ManagedStore::verify_ports` runs only at the start. Otherwise it is that of `crash_with_firewalled_etcd_ports`.
- Found by: reading, and shown by the auditor of the known issues (both models).
- Fix: none was built. With one of three members unreachable and another lost, etcd has no quorum, and no rule can restore it safely while the lost one may be running.
  The only fix is that no such port exists: etcd's connections already pass `ConnectProxy`, which would have to tunnel them through the nodes' own port.
- Test: `late_firewall_on_etcd_ports`, in the state `open`.
