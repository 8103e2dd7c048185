# A freed position reappeared after a resume with another worker count

Findings: `freed_position_after_worker_count_change`. Found by the tester of the operator's tools, a model.

## Symptom

A program freed its position after each loop and mapped the name again. After such a resume, ranks skipped
later loops, and the sum was 80000 instead of 144000. In other runs the free failed.

## Cause

The resume had appended `steps#1`, and the free removed only `steps`. Later ranks took the old `steps#1` for
the current region. A rank that had inherited its position never mapped `steps`, and so could not free it.

## Fix

A rank maps every region of the series, and omits those that lie below the first one: addresses ascend, so
these stem from before the free. This also repairs a snapshot that has such a region.
[Creation numbers](reused-address-orders-regions.md) have since replaced the addresses.

## Cost

The omitted region, of one page per rank, is never freed. There is at most one per position and resume.

## Test

The script.
