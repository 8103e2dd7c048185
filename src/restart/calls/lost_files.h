// A rank on another host lacks the files of local_file_table.h, or finds other ones at their paths.
// A call on such a lost file gets its result from the table, or else fails the replay. Any thread
// may call these functions, also in a signal handler.
#pragma once

#include <string>

#include "restart/calls/call.h"
#include "restart/calls/local_file_table.h"

namespace tidemark {

// Precedes each live call. It fails the replay if the call needs the contents of a lost file.
void check_lost_file_access(const Call& call);
// Replaces Call::execute_call() for a live call of a restored process.
long execute_with_lost_files(const Call& call);
// Precedes the creation of a child process, whose calls are not trapped.
void prepare_lost_files_for_subprocess();
// A subprocess may have tried to read the lost `file`. Unless this host has an equal copy, the next
// check_subprocess_inputs() fails the replay.
void note_lost_subprocess_input(const std::string& path, const LocalFile& file);
void check_subprocess_inputs();
// Makes the other two checks. It also fails the replay if a call has reported that a lost file
// exists, and the rank has not written, renamed or removed that file since.
void check_lost_files_before_commit();
// Fails the replay if the placeholder of a lost file is open, which a later replay would take for
// /dev/null.
void check_placeholder_closed();
bool is_placeholder_open();
// Whether the listing of `descriptor` is between two lost entries, for which no offset exists.
bool has_partial_listing(int descriptor);
void clear_partial_listing();

}  // namespace tidemark
