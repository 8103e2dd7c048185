// `tidemark doctor`. It starts like a job, but its nodes examine their hosts and links.
#pragma once

#include <filesystem>

#include "cli/job/job_description.h"

namespace tidemark {

// Returns {"description": TEXT, "warnings": [TEXT], "errors": [TEXT]}. /proc and /sys are under
// `root`.
nlohmann::json examine_host(const JobDescription& job, uint64_t memory_limit_bytes,
                            const std::filesystem::path& root = "/", NodeId node = {});

// Formats `nodes`, which is SurveyResult::nodes, as whole lines.
std::string format_findings(const JobDescription& job, const nlohmann::json& nodes);

// Node 0 prints the findings of all nodes. Another node prints its own only if node 0 is
// unreachable.
NodeResult run_doctor_node(const JobDescription& job, const NodeOptions& options,
                           const FileDescriptor& listener);

// After a survey without errors, the same nodes run this job with this program. It fails if the
// membership store, the shared memory or libtidemark cannot start.
JobDescription describe_trial_job(JobDescription job);

}  // namespace tidemark
