#pragma once

#include "snapshot/peer_messages.h"

namespace tidemark {

struct SnapshotOutcome {
  uint64_t barrier_count = 0;
  // Exactly one of these is not empty.
  std::string manifest_path;
  std::string error;
};

// The coordinator's record of one snapshot, from the report of its last part to its outcome. It
// accesses no file.
class Publication {
 public:
  // `error` is that of a node that could not write its part, or empty.
  Publication(std::filesystem::path directory, const Manifest& manifest, std::string error);

  PublishRequest build_request() const;
  // The first call adds the coordinator's own directory.
  void add_inventory(NodeId node, const Inventory& inventory);
  // The first error is kept.
  void record_error(const std::string& error);
  bool has_error() const { return !error_.empty(); }
  bool stops_job() const { return stops_job_; }
  // Whether no inventory has had one of the snapshot's parts.
  bool lacks_parts() const { return !list_missing_parts(manifest_name_).empty(); }

  // Requires the inventories of all members. Gives each part a copy on the next node that lacks it.
  CopyPlan plan_copies() const;

  // These four require the inventories of all members, unless no part is lacking.
  SnapshotOutcome get_outcome() const;
  SnapshotResult build_result() const;
  void log_outcome() const;
  // Why the job could not resume from this snapshot, or an empty string.
  std::string find_resume_obstacle() const;

 private:
  std::vector<std::string> list_missing_parts(const std::string& manifest_name) const;
  // The manifest and parts of the newest earlier generation that is complete. If there is none,
  // because a host is absent, those of the newest earlier one. Likewise among the generations
  // with images, so that one without them never displaces the last.
  std::set<std::string> select_kept_names() const;

  std::filesystem::path directory_;
  uint64_t barrier_count_;
  std::string manifest_text_;
  std::string manifest_name_;
  std::string error_;
  bool stops_job_;
  // See SnapshotProcesses::missing_reason.
  std::string missing_image_reason_;
  Inventory total_;
  // With the files of the images, unless the directory is shared.
  std::vector<PartDescription> parts_;
  std::set<NodeId> nodes_;
  // By file name: the nodes whose directories have the part intact.
  std::map<std::string, std::set<NodeId>> holders_;
  // The number of parts that the coordinator's directory lacks.
  std::optional<size_t> remote_part_count_;
};

}  // namespace tidemark
