#pragma once

#include "channel/replay_messages.h"
#include "common/subprocess.h"

namespace tidemark {

// Makes `process` run its command under the guard of output_guard/guard_table.h. Returns the
// table's file, which must stay open until the restore. Throws std::system_error.
FileDescriptor add_output_guard(SubprocessOptions& process, const ReplaySettings& replay);

}  // namespace tidemark
