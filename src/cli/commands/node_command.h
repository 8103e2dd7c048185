// The processes that are nodes. The functions return the process's exit status.
#pragma once

#include "cli/job/job_description.h"
#include "cli/job/report.h"

namespace tidemark {

// `tidemark node`: prints the reason of a failure, and writes its own reports.
int run_standalone_node(const JobDescription& job, NodeId node,
                        const std::vector<std::string>& command, const ReportOptions& reports);

// Runs a child of LocalNodes. It gets its job through a SupervisorConnection, and kills its process
// group when that closes.
int run_supervised_node(NodeId node, const std::vector<std::string>& command);

}  // namespace tidemark
