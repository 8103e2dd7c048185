// A rollback keeps a directory that the job has created if another program has put files there. The
// resumed ranks must find it absent, as at the snapshot, until one of them creates it again.
#pragma once

#include <optional>
#include <string>

#include "restart/log/call.h"

namespace tidemark {

// Reads the journal's marks, in a restored process before its threads run.
void load_kept_directories(const std::string& journal_directory);

// Whether the call's path is such a directory, and no rank has created it yet.
bool is_hidden_path(const Call& call);
// Executes a call whose path is at or below such a directory. Returns nothing for another call.
std::optional<long> execute_in_hidden_directory(const Call& call);
// Removes such directories from the `size` bytes that getdents64() has returned, and returns the
// remaining size.
long omit_hidden_entries(const Call& call, long size);

}  // namespace tidemark
