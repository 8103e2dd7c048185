// A file does not show which process has appended bytes to it, and a path does not show who has
// created or removed it. Such an output therefore holds a job-wide lock from before its intent
// until the backup has its result. The lock survives a failure, so whatever has changed since the
// intent is the work of the failed process.
#pragma once

#include "restart/descriptors/descriptor_table.h"
#include "restart/log/call.h"

namespace tidemark {

// Whether the call's result depends on the existence of its path.
bool has_path_precondition(const Call& call);
bool is_appending(int descriptor);

bool needs_output_lock(const Call& call, const DescriptorStatus& descriptor);
// Precedes such a call on the initial thread. For an append, it updates the size in `descriptor`.
void acquire_output_lock(const Call& call, DescriptorStatus& descriptor);
// Also replicates the records.
void release_output_lock();

}  // namespace tidemark
