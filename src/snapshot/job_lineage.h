#pragma once

#include <functional>

#include "snapshot/resume_point.h"
#include "snapshot/undo_directory.h"

namespace tidemark {

// The lineage of one incarnation's job, which selects its undo journal. A job continues the lineage
// of the generation from which it resumes, unless it writes its snapshots to another directory.
// Every other job begins a lineage, so no two of them share a journal. One thread calls it.
class JobLineage {
 public:
  // `on_change` gets each new result of get_id().
  JobLineage(const SnapshotOptions& options, ResumePoint& resume_point,
             std::function<void(uint64_t lineage_id)> on_change);
  JobLineage(const JobLineage&) = delete;
  ~JobLineage() { resume_point_.set_generation_handler({}); }

  // The argument is Configuration::job_id.
  void set_job_id(uint64_t job_id);
  // The argument is that of a generation that the resume examines, or has selected.
  void set_resumed_lineage(uint64_t lineage_id);

  // Whether --snapshot-directory is the directory from which the job resumes.
  bool is_directory_inherited() const { return is_directory_inherited_; }
  uint64_t get_id() const { return id_; }
  UndoDirectory get_journal() const { return get_journal(id_); }
  // For the request of a node that may know the lineage earlier.
  UndoDirectory get_journal(uint64_t lineage_id) const { return {directory_, lineage_id}; }

 private:
  ResumePoint& resume_point_;
  const std::filesystem::path directory_;
  const std::function<void(uint64_t)> on_change_;
  bool is_directory_inherited_ = false;
  bool continues_lineage_ = false;
  uint64_t id_ = 0;
};

}  // namespace tidemark
