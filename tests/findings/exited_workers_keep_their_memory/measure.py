"""Usage: measure.py NODE_PROCESS_ID. Prints the MiB of the node and its descendants: their
anonymous memory and their memory files, each file once. The details go to standard error."""
import collections
import glob
import os
import sys

process_ids = [sys.argv[1]]
for process_id in process_ids:
    for path in glob.glob(f"/proc/{process_id}/task/*/children"):
        process_ids += open(path).read().split()
sizes = collections.Counter()
counted_files = set()
for process_id in process_ids:
    for line in open(f"/proc/{process_id}/status"):
        if line.startswith("RssAnon:"):
            sizes["anonymous"] += int(line.split()[1]) << 10
    for path in glob.glob(f"/proc/{process_id}/fd/*"):
        try:
            target, status = os.readlink(path), os.stat(path)
        except OSError:
            continue
        if target.startswith("/memfd:") and status.st_ino not in counted_files:
            counted_files.add(status.st_ino)
            sizes[target.split()[0]] += status.st_blocks * 512
print(
    len(process_ids),
    "processes:",
    {name: size >> 20 for name, size in sizes.items()},
    file=sys.stderr,
)
print(sum(sizes.values()) >> 20)
