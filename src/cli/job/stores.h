#pragma once

#include <filesystem>
#include <memory>

#include "cli/job/job_description.h"
#include "diagnosis/link_survey.h"

namespace tidemark {

// Opens the store that the job names. The default is in `scratch_directory` if all nodes are on
// one host, and otherwise etcd members that the nodes start. Throws std::exception.
std::shared_ptr<MembershipStore> open_membership_store(
    const JobDescription& job, NodeId node, const std::filesystem::path& scratch_directory);

// Proves with a swap that the job's store works on the host of `node`; for managed etcd, on a
// member that it starts. Returns a text that is equal on all nodes that share a store. Retries
// for half of the job's start timeout, and then throws std::exception.
std::string probe_membership_store(const JobDescription& job, NodeId node);

// Returns the nodes of the initial etcd members. It is empty unless the job runs its own etcd.
std::vector<NodeId> list_store_voters(const JobDescription& job);

// Returns a check of other nodes' etcd ports, which listens on those of `node` while it exists. It
// is empty unless the job runs its own etcd. Throws std::exception.
PeerCheck open_store_ports(const JobDescription& job, NodeId node);

}  // namespace tidemark
