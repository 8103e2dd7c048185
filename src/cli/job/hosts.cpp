#include "cli/job/hosts.h"

#include <arpa/inet.h>
#include <fmt/format.h>

#include <algorithm>
#include <asio/ip/address.hpp>
#include <charconv>
#include <fstream>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <sstream>

namespace tidemark {
namespace {

constexpr uint32_t kMaxPort = 65535;
constexpr uint32_t kFirstUnprivilegedPort = 1024;
constexpr size_t kMaxHostFileSize = size_t{16} << 20;

uint16_t parse_number(std::string_view text, std::string_view name, const std::string& source) {
  uint16_t value = 0;
  const auto result = std::from_chars(text.begin(), text.end(), value);
  if (result.ec != std::errc() || result.ptr != text.end() || value == 0) {
    throw std::invalid_argument(
        fmt::format("{}: {} '{}' is not a number from 1 to {}", source, name, text, kMaxPort));
  }
  return value;
}

// A valid host cannot be mistaken for an option of ssh.
bool is_valid_host(const std::string& host) {
  return !host.empty() && host.size() <= 255 && host.front() != '-' &&
         host.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789.-_:%") == std::string::npos;
}

// Names that differ only in case are one host. It keeps its first spelling, because the Host
// patterns of ssh are case-sensitive. The key is the name in lower case.
using HostSpellings = std::map<std::string, std::string>;

// libcurl and etcd rewrite an IP address to its canonical form, and nodes compare hosts as text.
std::optional<std::string> find_canonical_address(const std::string& host) {
  std::error_code error;
  const asio::ip::address address = asio::ip::make_address(host, error);
  // The interface of a scoped address need not exist on this machine.
  if (error || host.find('%') != std::string::npos) return std::nullopt;
  return address.to_string();
}

NodeAddress parse_address(const std::string& entry, const std::string& source,
                          HostSpellings& spellings) {
  NodeAddress address{entry, 0};
  std::string& host = address.host;
  const size_t colon = host.rfind(':');
  if (colon != std::string::npos && (host.find(':') == colon || host[colon - 1] == ']')) {
    address.port = parse_number(host.substr(colon + 1), "port", source);
    host.resize(colon);
  }
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  const std::string lower_case_host = convert_to_lower_case(host);
  if (!is_valid_host(lower_case_host)) {
    throw std::invalid_argument(fmt::format("{}: '{}' is not HOST or HOST:PORT", source, entry));
  }
  if (lower_case_host == "localhost") host = "127.0.0.1";
  host = spellings.try_emplace(lower_case_host, host).first->second;
  host = find_canonical_address(host).value_or(host);
  return address;
}

// The failure domain of each host.
using HostDomains = std::map<std::string, std::string>;

bool is_domain_option(const std::string& word) {
  return convert_to_lower_case(word).starts_with("domain=");
}

void record_domain(const std::string& option, const std::string& host, const std::string& source,
                   HostDomains& domains) {
  std::string name = convert_to_lower_case(option.substr(option.find('=') + 1));
  if (name.size() >= 2 && name.front() == name.back() && (name[0] == '"' || name[0] == '\''))
    name = name.substr(1, name.size() - 2);
  // An invisible character or a separator would silently split a domain.
  if (name.empty() ||
      name.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789.-_:/") != std::string::npos) {
    throw std::invalid_argument(fmt::format(
        "{}: '{}' is not domain=NAME, with only ASCII letters, digits and . - _ : / in NAME",
        source, option));
  }
  const std::string& first_name = domains.try_emplace(host, name).first->second;
  if (first_name == name) return;
  throw std::invalid_argument(
      fmt::format("{}: {} has both domain={} and domain={}", source, host, first_name, name));
}

void assign_domains(const HostDomains& domains, const std::string& source, HostList& hosts) {
  if (domains.empty()) return;
  for (const NodeAddress& address : hosts.addresses) {
    if (!domains.contains(address.host)) {
      throw std::invalid_argument(
          fmt::format("{} gives {} a domain, but not {}; put domain=NAME after every host", source,
                      domains.begin()->first, address.host));
    }
    hosts.domain_names.push_back(domains.at(address.host));
  }
}

// Equal names get equal indices, in the order of their first occurrences.
std::vector<uint32_t> assign_indices(const auto& items, auto get_name) {
  std::map<std::string, uint32_t> indices_by_name;
  std::vector<uint32_t> indices;
  indices.reserve(items.size());
  for (const auto& item : items) {
    indices.push_back(
        indices_by_name.try_emplace(std::invoke(get_name, item), indices_by_name.size())
            .first->second);
  }
  return indices;
}

void check_host_list(const HostList& hosts, const std::string& source) {
  if (hosts.addresses.empty()) throw std::invalid_argument(source + " names no host");
  if (hosts.addresses.size() > kMaxNodeCount) {
    throw std::invalid_argument(fmt::format("{} names {} nodes; the limit is {}", source,
                                            hosts.addresses.size(), kMaxNodeCount));
  }
  const std::string& first_host = hosts.addresses.front().host;
  for (const NodeAddress& address : hosts.addresses) {
    if (is_loopback_host(address.host) == is_loopback_host(first_host)) continue;
    throw std::invalid_argument(fmt::format(
        "{} names {} and {}, but other hosts cannot reach a loopback address; use this machine's "
        "host name",
        source, first_host, address.host));
  }
}

std::string read_host_file_text(const std::filesystem::path& path, const std::string& source) {
  std::ifstream file(path, std::ios::binary);
  std::string text(kMaxHostFileSize + 1, '\0');
  file.read(text.data(), static_cast<std::streamsize>(text.size()));
  if (!file.is_open() || file.bad()) {
    throw std::invalid_argument(source + ": " + std::generic_category().message(errno));
  }
  text.resize(file.gcount());
  if (text.size() > kMaxHostFileSize) {
    throw std::invalid_argument(fmt::format("{} exceeds {} bytes", source, kMaxHostFileSize));
  }
  if (text.find('\0') != std::string::npos) {
    throw std::invalid_argument(source + " contains null bytes; save it as ASCII or UTF-8");
  }
  if (text.starts_with("\xEF\xBB\xBF")) text.erase(0, 3);
  // A line ends with LF, CR LF or CR.
  for (size_t index = 0; index < text.size(); ++index) {
    if (text[index] == '\r' && text[index + 1] != '\n') text[index] = '\n';
  }
  return text;
}

// Open MPI also accepts "slots = 4".
std::string remove_spaces_around_equals(const std::string& line) {
  std::string text;
  std::istringstream words(line);
  for (std::string word; words >> word; text += word) {
    if (!text.ends_with('=') && !word.starts_with('=')) text += ' ';
  }
  return text;
}

// Parses the words that follow the host on a line. Returns 0 if they have no slot count.
uint32_t parse_host_options(std::istream& words, const std::string& host, const std::string& source,
                            HostDomains& domains) {
  uint32_t slot_count = 0;
  for (std::string word; words >> word;) {
    word = convert_to_lower_case(word);
    if (word.starts_with("slots=")) {
      slot_count = parse_number(word.substr(word.find('=') + 1), "slots", source);
    } else if (is_domain_option(word)) {
      record_domain(word, host, source, domains);
    } else if (!word.starts_with("max_slots=") && !word.starts_with("max-slots=")) {
      throw std::invalid_argument(fmt::format(
          "{}: unexpected '{}'; expected one host per line, then slots=N or domain=NAME", source,
          word));
    }
  }
  return slot_count;
}

}  // namespace

std::string convert_to_lower_case(std::string text) {
  for (char& character : text) {
    character = static_cast<char>(std::tolower(static_cast<unsigned char>(character)));
  }
  return text;
}

HostList parse_host_list(std::string_view text, const std::string& source) {
  std::string spaced_text(text);
  std::replace(spaced_text.begin(), spaced_text.end(), ',', ' ');
  std::istringstream entries(remove_spaces_around_equals(spaced_text));
  HostList hosts;
  HostSpellings spellings;
  HostDomains domains;
  for (std::string entry; entries >> entry;) {
    if (is_domain_option(entry) && !hosts.addresses.empty()) {
      record_domain(entry, hosts.addresses.back().host, source, domains);
      continue;
    }
    hosts.addresses.push_back(parse_address(entry, source, spellings));
    hosts.slot_counts.push_back(0);
  }
  assign_domains(domains, source, hosts);
  check_host_list(hosts, source);
  return hosts;
}

HostList read_host_file(const std::filesystem::path& path) {
  const std::string source = "--hostfile " + path.string();
  std::istringstream lines(read_host_file_text(path, source));
  HostList hosts;
  HostSpellings spellings;
  std::map<std::pair<std::string, uint16_t>, size_t> node_indices;
  HostDomains domains;
  unsigned line_number = 0;
  for (std::string line; std::getline(lines, line);) {
    const std::string line_source = fmt::format("{}, line {}", source, ++line_number);
    std::istringstream words(remove_spaces_around_equals(line.substr(0, line.find('#'))));
    std::string entry;
    if (!(words >> entry)) continue;
    NodeAddress address = parse_address(entry, line_source, spellings);
    uint32_t slot_count = parse_host_options(words, address.host, line_source, domains);
    if (address.port < kFirstUnprivilegedPort) slot_count += std::exchange(address.port, 0);
    const auto [position, is_new] =
        node_indices.try_emplace({address.host, address.port}, hosts.addresses.size());
    if (is_new) {
      hosts.addresses.push_back(address);
      hosts.slot_counts.push_back(slot_count);
    } else {
      uint32_t& total = hosts.slot_counts[position->second];
      total = std::max(total, 1U) + std::max(slot_count, 1U);
    }
  }
  assign_domains(domains, source, hosts);
  check_host_list(hosts, source);
  return hosts;
}

std::vector<uint32_t> divide_ranks(const std::vector<uint32_t>& slot_counts,
                                   uint32_t worker_count) {
  const bool is_uniform =
      std::equal(slot_counts.begin() + 1, slot_counts.end(), slot_counts.begin());
  if (is_uniform || worker_count <= slot_counts.size()) return {};
  std::vector<uint32_t> rank_counts(slot_counts.size());
  // Each rank goes to the node with the fewest ranks per slot.
  std::set<std::pair<double, size_t>> loads;
  for (size_t index = 0; index < slot_counts.size(); ++index) loads.emplace(0, index);
  for (uint32_t rank = 0; rank < worker_count; ++rank) {
    const size_t index = loads.extract(loads.begin()).value().second;
    loads.emplace(static_cast<double>(++rank_counts[index]) / slot_counts[index], index);
  }
  return rank_counts;
}

void assign_ports(std::vector<NodeAddress>& addresses, uint16_t first_port) {
  std::map<std::string, uint32_t> node_counts;
  std::set<std::pair<std::string, uint16_t>> used_addresses;
  for (NodeAddress& address : addresses) {
    const uint32_t port = first_port + node_counts[address.host]++;
    if (address.port == 0) {
      if (port > kMaxPort) {
        throw std::invalid_argument(fmt::format(
            "--port {} leaves too few ports for the nodes on {}", first_port, address.host));
      }
      address.port = static_cast<uint16_t>(port);
    }
    if (!used_addresses.emplace(address.host, address.port).second) {
      throw std::invalid_argument(
          fmt::format("two nodes have the address {}:{}", address.host, address.port));
    }
  }
}

std::vector<uint32_t> get_host_indices(const std::vector<NodeAddress>& addresses) {
  return assign_indices(addresses, &NodeAddress::host);
}

std::vector<uint32_t> get_domain_indices(const std::vector<std::string>& domain_names) {
  return assign_indices(domain_names, std::identity());
}

bool has_several_hosts(const std::vector<NodeAddress>& addresses) {
  return std::any_of(addresses.begin(), addresses.end(), [&](const NodeAddress& address) {
    return address.host != addresses.front().host;
  });
}

bool is_loopback_host(const std::string& host) {
  in_addr address{};
  return host == "::1" || (::inet_pton(AF_INET, host.c_str(), &address) == 1 &&
                           ntohl(address.s_addr) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET);
}

}  // namespace tidemark
