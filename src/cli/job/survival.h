// What a job survives in its first configuration.
#pragma once

#include "cli/job/job_description.h"

namespace tidemark {

// With all nodes as members.
Configuration plan_full_configuration(const JobLayout& layout);

// The nodes of each failure domain, by its name.
std::map<std::string, std::vector<NodeId>> list_domain_nodes(const JobDescription& job);

// Returns a sentence about a failure domain whose loss would end or stall the job, if there is one.
std::optional<std::string> find_fatal_domain(const JobDescription& job);

// Returns the lines of `tidemark doctor` about the loss of a host and of a domain. It is empty for
// a job on one host.
std::string describe_survival(const JobDescription& job);

}  // namespace tidemark
