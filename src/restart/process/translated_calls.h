// A restored program has the identifiers and clocks of its first process. These functions convert
// them to the kernel's, for the calls that the call log does not record.
#pragma once

#include <sys/utsname.h>

#include "restart/system/raw_system_call.h"

namespace tidemark {

using PathBuffer = std::array<char, 256>;

// `target` is a process, or a negated process group.
bool has_child(int target);
// Like translate_thread_id(), but this process and its children may have got the first identifier
// of one of its threads.
int translate_process_id(int process_id);
// Returns `path`, or for /proc/PID and /proc/PID/task/TID its translation in `buffer`.
const char* translate_proc_path(const char* path, PathBuffer& buffer);
// Executes a call of the application that has no CallDescription.
long execute_translated_call(long number, SystemCallArguments arguments);

// For the rank's first process.
void record_host_name();
// Replaces the name in a result of uname() with that of the first host.
void translate_host_name(utsname& names);

}  // namespace tidemark
