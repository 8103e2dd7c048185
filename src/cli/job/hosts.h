// Host lists and host files. The parsers throw std::invalid_argument.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "transport/transport.h"

namespace tidemark {

inline constexpr uint32_t kMaxNodeCount = 4096;

struct HostList {
  // Each node has one address. Port 0 means that the input names none.
  std::vector<NodeAddress> addresses;
  // The counts are indexed like `addresses`. A count is 0 if the input gives none.
  std::vector<uint32_t> slot_counts;
  // The failure domain of each node, in lower case. It is empty if the input gives none.
  std::vector<std::string> domain_names;
};

std::string convert_to_lower_case(std::string text);

// Parses "A,B:PORT,[IPV6]:PORT". Each entry is one node, also if its host is repeated. A host
// may be followed by "domain=NAME".
HostList parse_host_list(std::string_view text, const std::string& source = "--hosts");

// Reads one host per line, as Open MPI ("HOST slots=N"), MPICH ("HOST:N", N < 1024) and batch
// systems (a host repeated once per slot) write them. "HOST:N" with N >= 1024 names a port.
// A line may have "domain=NAME". Either all hosts have a domain, or none.
HostList read_host_file(const std::filesystem::path& path);

// Returns JobLayout::rank_counts in proportion to `slot_counts`, which has a positive entry for
// each node that is not a spare.
std::vector<uint32_t> divide_ranks(const std::vector<uint32_t>& slot_counts, uint32_t worker_count);

// Gives port `first_port` + k to the k-th node of each host, unless that node has a port.
void assign_ports(std::vector<NodeAddress>& addresses, uint16_t first_port);

// See JobLayout::host_indices.
std::vector<uint32_t> get_host_indices(const std::vector<NodeAddress>& addresses);

// See JobLayout::domain_indices.
std::vector<uint32_t> get_domain_indices(const std::vector<std::string>& domain_names);

bool has_several_hosts(const std::vector<NodeAddress>& addresses);

bool is_loopback_host(const std::string& host);

}  // namespace tidemark
