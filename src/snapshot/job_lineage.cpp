#include "snapshot/job_lineage.h"

namespace tidemark {

JobLineage::JobLineage(const SnapshotOptions& options, ResumePoint& resume_point,
                       std::function<void(uint64_t)> on_change)
    : resume_point_(resume_point),
      directory_(options.get_journal_directory()),
      on_change_(std::move(on_change)) {
  if (options.resume_directory.empty()) return;
  // A host with its own disk may lack the directory.
  const auto normalize_path = [](const std::filesystem::path& path) {
    std::error_code ignored_error;
    return std::filesystem::weakly_canonical(std::filesystem::absolute(path), ignored_error) / "";
  };
  std::error_code ignored_error;
  is_directory_inherited_ =
      !options.directory.empty() &&
      (normalize_path(options.directory) == normalize_path(options.resume_directory) ||
       std::filesystem::equivalent(options.directory, options.resume_directory, ignored_error));
  continues_lineage_ = is_directory_inherited_ || options.directory.empty();
  const auto adopt_generation = [this] { set_resumed_lineage(resume_point_.get_id().lineage_id); };
  resume_point.set_generation_handler(adopt_generation);
  adopt_generation();
}

void JobLineage::set_job_id(uint64_t job_id) {
  if (!continues_lineage_) on_change_(id_ = job_id);
}

void JobLineage::set_resumed_lineage(uint64_t lineage_id) {
  if (continues_lineage_) on_change_(id_ = lineage_id);
}

}  // namespace tidemark
