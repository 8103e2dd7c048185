// Decides what each undo record does, and proves that all it would discard is the job's.
#pragma once

#include "snapshot/file_states.h"
#include "snapshot/write_evidence.h"

namespace tidemark {

struct RollbackStep {
  enum class Decision : uint8_t {
    // The files are as the record has them, or a later step replaces its path.
    skip,
    apply,
    // The record goes to the backup, and the resume is unverified.
    reject,
  };

  UndoDirectory::Entry entry;
  // Without its bytes. It is absent if it cannot be read.
  std::optional<UndoRecord> record;
  int64_t byte_count = 0;
  Decision decision = Decision::skip;
  // The file at the record's path goes first.
  bool removes_file = false;
  // For restore_file and restore_symbolic_link: the path has that file already.
  bool keeps_file = false;
  // For those: another name of the file. Without one, the step creates a copy.
  std::filesystem::path link_source;
  // What the plan has examined at the record's path, if this step is the first to change that file.
  std::optional<struct statx> expected_status;
};

struct RollbackPlan {
  // In the order of their records, which is the reverse of their application.
  std::vector<RollbackStep> steps;
  // The names that NFS has given to open files which the job has removed. They are removed first.
  std::vector<std::filesystem::path> renamed_nfs_paths;
  // Why the files will differ from those of the barrier, or an empty string.
  std::string unverified_reason;
  // From UndoRecord::checksums. They outlast the records.
  FileStates file_states;
  // The paths that the steps remove or replace, each with the index of its first such step.
  std::map<std::filesystem::path, size_t> replaced_paths;
  // The paths that they rename.
  std::set<std::filesystem::path> renamed_paths;
};

// Changes nothing. Throws std::runtime_error with the path if a record would discard a byte or a
// name that is not the job's, or if its directory is gone. If the resume is unverified anyway, the
// plan rejects such a record instead; see ProcessRequest for `has_other_journals`.
RollbackPlan plan_rollback(const UndoDirectory& journal, uint64_t barrier_count,
                           bool has_other_journals);

}  // namespace tidemark
