// Marks the result as unverified if a rank, or its subprocess, uses a path outside the classes of
// paths/path_classifier.h on another host than its first. Any thread may call these functions, also
// in a signal handler.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "restart/log/call.h"
#include "restart/log/log_state.h"
#include "restart/log/process_resource.h"
#include "restart/paths/path_arguments.h"
#include "restart/paths/path_walk.h"

namespace tidemark {

// For the rank's first process, after record_scratch_directory().
void record_first_host(const std::vector<std::string>& common_directories);
// Returns why the working directory is in no class.
std::optional<FixedMessage> check_working_directory();

// These precede a live call. The first also checks the call's descriptor.
void check_host_path(const Call& call);
void check_host_paths(long number, const SystemCallArguments& arguments);
// For a restored mapping of the file at `path`.
void check_host_mapping(const std::string& path);
// Follows a successful change of the host-local `entry`, live or replayed.
void record_local_change(const PathEntry& entry, PathAccess access);

// Precedes the creation of a process.
void prepare_subprocess_trace();
// Precedes each trapped call. In a new process it starts the trace.
void attach_subprocess();
// Precedes each use of what a subprocess may have computed.
void check_subprocess_paths();

// Its restore finds out whether the host has changed.
ProcessResource& get_host_resource();

}  // namespace tidemark
