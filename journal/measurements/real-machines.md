# Replay, tiled arrays and survival on real machines

## Questions

Nodes on one machine share its memory bus and have no link, so these need real machines:

1. At 750 MB and 4 workers per machine, how far are rows from `halo` and `periodic`, in each replication mode?
2. Do tiled arrays reach their step times and their memory limit on real links, and through a destroyed machine?
3. Do a lost rack, a drain and a power loss of all machines give the right checksum?

Eight machines are the fewest on which most shards' backups are on different peers, so they rehearse each run.
Sixteen are the setting `quarter`. The third question needs nine machines in three racks, and only a small grid.
