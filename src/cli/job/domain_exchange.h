#pragma once

#include "cli/job/job_description.h"

namespace tidemark {

// For a job whose nodes each know only their own failure domain. All call this before the job
// starts. Returns JobDescription::domain_names, which is empty for all nodes unless all have taken
// part in time, and are in two domains at least. A running job answers no exchange, so the
// result is saved for the node's later processes in the same Slurm step.
std::vector<std::string> exchange_domain_names(const JobDescription& job, NodeId node,
                                               const FileDescriptor& listener);

}  // namespace tidemark
