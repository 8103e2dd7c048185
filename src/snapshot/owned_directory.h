#pragma once

#include "snapshot/directory.h"
#include "snapshot/peer_messages.h"
#include "transport/transport.h"

namespace tidemark {

// The Manifest::job_id of the job with `key`.
inline uint64_t compute_manifest_job_id(const JobKey& key) {
  return compute_snapshot_checksum(std::as_bytes(std::span(key)));
}

// What a job may replace in the directory from which it has resumed.
struct InheritedGenerations {
  // Of the generation from which it has resumed.
  uint64_t barrier_count = 0;
  // Of the newest manifest that the resume has found on any host, and has used or skipped.
  uint64_t newest_checksum = 0;
  // Of the manifest from which it has resumed.
  uint64_t checksum = 0;
};

// One host's --snapshot-directory, as a job changes it. Several processes may call these functions
// at once, also nodes that have been evicted. They block, and throw std::exception.
//
// A snapshot is confirmed only if each part is intact in a directory that already has the manifest.
// A part without a manifest next to it therefore belongs to no confirmed snapshot.
struct OwnedDirectory {
  // Throws if an intact manifest is neither of this job nor `inherited`, or if the job has been
  // superseded.
  void check_no_other_job() const;

  // Publishes the manifest, unless another job uses the directory, and then verifies the parts of
  // all generations. Returns errors in the result.
  Inventory publish_manifest(const PublishRequest& request) const;

  // Removes the files of a snapshot that has failed, or those that a confirmed one supersedes. It
  // touches no later barrier, so a delayed call cannot harm the two newest generations. It logs
  // errors instead of throwing.
  void apply_result(const SnapshotResult& result) const;

  // Removes the files of barriers without a manifest, if they are `initial_files` or precede
  // `barrier_count`. This job must have begun no snapshot below that barrier in the current epoch.
  void remove_abandoned_parts(uint64_t barrier_count) const;
  // The same for all barriers. Requires that this job is writing no snapshot. Does nothing unless
  // the newest manifest is this job's: another one could still publish.
  void remove_final_parts() const;

  // The job has ended at the barrier of `manifest`; see is_stop_confirmed().
  void confirm_stop(const SnapshotFileName& name, const Manifest& manifest) const;

  std::filesystem::path path;
  // As in Manifest.
  uint64_t job_id = 0;
  uint64_t lineage_id = 0;
  std::optional<InheritedGenerations> inherited;
  // Present when the node started.
  std::set<SnapshotFileName> initial_files;
  // As in Manifest.
  uint64_t predecessor_checksum = 0;
  // Configuration::job_id.
  uint64_t attempt_id = 0;
};

// Whether the job has ended at this manifest, or is about to. On the hosts' own disks, a failure
// withdraws a manifest until the second copies are complete.
bool is_stop_confirmed(const std::filesystem::path& directory, const SnapshotFileName& name,
                       const Manifest& manifest);

}  // namespace tidemark
