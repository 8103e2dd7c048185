// Enters into local_file_table.h what changes without a trapped call: through a mapping, in a
// subprocess, or before the call filter exists. Thread-safe.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "restart/system/raw_system_call.h"

namespace tidemark {

// Of a regular file. Returns nothing if that cannot be read.
std::optional<uint64_t> hash_file_contents(const std::string& path);
// Returns nothing unless `path` is a symbolic link.
std::optional<uint64_t> hash_link_target(const std::string& path);

// Before the call filter exists: the program may have changed `path`, which is relative to the
// descriptor `directory`.
void add_setup_path(int directory, const char* path);
// Examines those paths.
void track_setup_outputs();

// Precedes a writable shared mapping of `descriptor`, which leaves the rank unprotected.
void track_writable_mapping(int descriptor);
// Precedes the creation of a child process.
void note_subprocess_start();
// In a child, before execve(). The parent gets the command line only if it shares the child's
// memory. Each word also goes to adapt_child_address_layout().
void save_command_line(const SystemCallArguments& arguments);
// Follows the end of a subprocess. It examines the files of the table, and those that the saved
// command lines name. For `is_recorded`, see store_local_file(). `has_succeeded` means that the
// exit status is known to be 0.
void track_subprocess_outputs(bool is_recorded, bool has_succeeded);
// For a checkpoint, while the other threads are suspended.
void track_unlogged_outputs();

}  // namespace tidemark
