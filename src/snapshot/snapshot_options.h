#pragma once

#include <csignal>
#include <cstdint>
#include <set>
#include <string>

namespace tidemark {

struct SnapshotOptions {
  // Empty if the job writes no snapshots.
  std::string directory;
  // From the end of one snapshot to the start of the next. 0 disables periodic snapshots.
  int64_t interval_ms = 0;
  int signal_number = SIGUSR1;
  // Empty if the job starts from empty memory.
  std::string resume_directory;
  // The job starts although `directory` has another job's snapshots. It cannot write its own there.
  bool accepts_used_directory = false;
  // The ranks start in main although the snapshot has their processes.
  bool ignores_images = false;
  // In a fallback: the manifests that the earlier attempts have resumed or skipped, and the
  // Manifest::job_id of those attempts.
  std::set<uint64_t> fallback_checksums;
  std::set<uint64_t> fallback_job_ids;

  // Whether the job may resume that manifest. A fallback must not take another job's.
  bool can_resume(uint64_t checksum, uint64_t job_id) const {
    return fallback_job_ids.empty() || fallback_checksums.contains(checksum) ||
           fallback_job_ids.contains(job_id);
  }

  // The directory that has the job's undo journal, or an empty string.
  const std::string& get_journal_directory() const {
    return directory.empty() && !ignores_images ? resume_directory : directory;
  }
};

}  // namespace tidemark
