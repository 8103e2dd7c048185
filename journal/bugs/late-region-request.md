# A late request created a freed region again

Finding: `late_region_request_recreates_freed_region`, by the tester of recorded requests (a model).

- **Symptom.** After brief packet loss, mapping a freed name with another size ended the job.
- **Cause.** The announcement of a region also answered a node's equal request that was still on its way. The rank went
  on, a barrier freed the region, and the request then reached the root.
- **Fix.** An announcement answers no request, so no request outlives its call. The node's own reply follows at once.
- **Test.** The script.
