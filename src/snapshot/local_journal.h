// An undo journal on a host's own disk, which has only the records of that host's ranks. See
// docs/design/process-snapshots.md. The functions that take a journal block, and throw
// std::exception.
#pragma once

#include "snapshot/peer_messages.h"
#include "snapshot/undo_directory.h"

namespace tidemark {

// As MarkRequest::disk_id: after SIGTERM, any rank may have changed a file without a mark.
inline constexpr uint64_t kAnyDiskId = 0;

// It outlasts a reboot, and differs in a copy and in a restored backup. The first call creates the
// journal.
uint64_t read_disk_id(const UndoDirectory& journal);
DiskSurvey survey_disk(const UndoDirectory& journal, const DiskQuery& query);
void store_mark(const UndoDirectory& journal, const MarkRequest& mark);
void remove_marks(const UndoDirectory& journal, const MarkRemoval& removal);

// Says why the rollbacks of the surveyed disks may not undo all changes, or returns an empty
// string.
std::string find_missing_journal(const ImageSet& images, const std::vector<DiskSurvey>& surveys);
// Likewise why an earlier job than `own_job_id` may have made marks that the surveyed disks lack.
std::string find_missing_marks(const std::vector<DiskSurvey>& surveys, uint64_t barrier_count,
                               uint64_t own_job_id);

}  // namespace tidemark
