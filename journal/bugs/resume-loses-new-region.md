# A resumed job lacks a region that was created inside the snapshot's split barrier

Finding: `resume_loses_region_of_split_barrier`, by the tester of recorded histories (a model).

- **Symptom.** Two live regions had one address after a resume, and the total was wrong with status 0.
- **Cause.** The coordinator listed the regions at the release. The rank's checkpoint came later, and had one more.
- **Fix.** Each node reports the new regions that a rank has mapped before its [cut](../decisions/snapshot-cut.md), and the manifest gains them.
  They have no pages, because that rank has not committed since.
- **Rejected.** A cut before each request for a region. The request can be under way when the release arrives, and another thread can make it.
