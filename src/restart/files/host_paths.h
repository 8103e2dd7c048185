// Marks the result as unverified if a rank, or its subprocess, uses a path outside the classes of
// paths/path_classifier.h on another host than its first. Any thread may call these functions, also
// in a signal handler.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "restart/log/call.h"
#include "restart/log/log_state.h"
#include "restart/log/process_resource.h"
#include "restart/paths/path_arguments.h"
#include "restart/paths/path_walk.h"
#include "restart/paths/subprocess_tracer.h"

namespace tidemark {

// For the rank's first process, after record_scratch_directory().
void record_first_host(const std::vector<std::string>& common_directories);
// Returns why the working directory is in no class.
std::optional<FixedMessage> check_working_directory();

// See PathClassifier::is_common_path().
bool is_common_path(std::string_view path);
// Whether `path` exists in a common directory that has been one and the same directory on all hosts
// of the rank, like a volume that the containers of one machine share.
bool is_on_shared_volume(const std::string& path);
// Checks and records the replacement of `path` like that by a live call. Returns false unless it is
// a regular file in a common directory that has not changed on this host during the job.
bool try_claim_common_file(const std::string& path);
// Returns what check_host_path() would report for `argument` on another host. It records nothing.
std::optional<FixedMessage> predict_violation(const PathArgument& argument);

// These precede a live call. The first also checks the call's descriptor.
void check_host_path(const Call& call);
void check_host_paths(long number, const SystemCallArguments& arguments);
// For a restored mapping of the file at `path`.
void check_host_mapping(const std::string& path);
// Returns whether the last consumed record may stem from another host.
bool is_record_omitted();
// Follows a successful call. Returns whether it may have had its effect only on an earlier host.
bool is_call_omitted();
// Follows a successful change of the host-local `entry`, live or replayed. Returns whether that
// may be, or may have been, a directory or a symbolic link. `is_irregular` says that it is one.
bool record_local_change(const PathEntry& entry, PathAccess access, bool is_irregular = false);

SubprocessTracer& get_subprocess_tracer();
// Precedes the creation of a process.
void prepare_subprocess_trace();
// Precedes each trapped call. In a new process it starts the trace.
void attach_subprocess();
// Precedes each use of what a subprocess may have computed.
void check_subprocess_paths();

// The `number` of a record of the kind `discard` if the rank has left its first host.
constexpr uint16_t kHostChangeNumber = 1;
// Its `checksum`, which identifies the host of the following records.
uint64_t read_host_hash();
// The result of read_host_hash() at record_first_host().
uint64_t get_first_host_hash();
// Precedes an attached restore with these well-formed records. Returns whether this or any earlier
// process of the rank has run on another host than its first, whose disk then lacks its changes.
bool detect_host_change(std::span<const std::byte> committed_records,
                        std::span<const std::byte> tail_records);

ProcessResource& get_host_resource();

}  // namespace tidemark
