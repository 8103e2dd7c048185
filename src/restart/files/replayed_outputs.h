// Repeats in the copies of local_outputs.h what a replay's calls have done on an earlier host's own
// disk. Any change that this module does not know still discards the file's copy. For the initial
// thread.
#pragma once

#include "restart/log/call.h"

namespace tidemark {

// For a checkpoint, while the threads are suspended. It updates the copies from the disk.
void save_output_copies();
// Precedes the repetition of a rename out of the scratch directory, which removes the source.
void copy_renamed_scratch_file(const Call& call);
// Follows the consumption of the record of a successful call.
void repeat_output_change(const Call& call, const CallRecord& record);
// Whether that function has accounted for the present call's change of the table. Any thread may
// ask.
bool is_output_change_repeated();

}  // namespace tidemark
