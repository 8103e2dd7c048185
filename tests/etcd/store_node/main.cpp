// A node that consists of a managed store only, for tests that kill and pause nodes.
// Usage: etcd_store_node INDEX FIRST_PORT FAILURE_TIMEOUT_MS ETCD DOMAINS_JSON HOST...
// Answers each JSON file "request-<index>" in the working directory with "response-<index>".
#include <spdlog/spdlog.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <thread>

#include "etcd/managed/managed_store.h"

namespace {

using nlohmann::json;

json execute_request(tidemark::MembershipStore& store, const json& request) try {
  if (request.contains("members")) {
    store.set_members(request["version"], request["members"]);
    return json::object();
  }
  if (request.contains("leave")) {
    store.leave_job();
    return json::object();
  }
  if (request.contains("redundancy")) {
    std::vector<tidemark::Member> members;
    for (const json& node : request["redundancy"])
      members.push_back({node.get<tidemark::NodeId>()});
    return {{"is_restoring", store.is_restoring_redundancy(members)}};
  }
  if (request.contains("filler_size")) {
    const std::string value(request["filler_size"].get<size_t>(), 'x');
    return {{"is_swapped", store.compare_and_swap(request["version"], value)}};
  }
  if (request.contains("value")) {
    return {{"is_swapped", store.compare_and_swap(request["version"], request["value"])}};
  }
  const tidemark::StoredValue stored = store.read_value().value_or(tidemark::StoredValue{});
  return {{"version", stored.version}, {"value", stored.value}};
} catch (const tidemark::StoreUnavailable& error) {
  return {{"error", error.what()}};
}

}  // namespace

int main(int argc, char** argv) {
  spdlog::set_level(spdlog::level::debug);
  spdlog::flush_on(spdlog::level::debug);
  const std::string index = argv[1];
  tidemark::ManagedEtcdOptions options{.node = static_cast<tidemark::NodeId>(std::stoul(index)),
                                       .first_port = static_cast<uint16_t>(std::stoul(argv[2]))};
  options.failure_timeout = std::chrono::milliseconds(std::stoul(argv[3]));
  options.executable = argv[4];
  options.domain_indices = json::parse(argv[5]).get<std::vector<uint32_t>>();
  for (int host = 6; host < argc; ++host) options.addresses.push_back({argv[host]});
  const auto store = tidemark::start_managed_etcd(options);

  while (true) {
    std::this_thread::sleep_for(std::chrono::milliseconds(2));
    std::ifstream input("request-" + index);
    if (!input) continue;
    const json request = json::parse(input);
    std::filesystem::remove("request-" + index);
    std::ofstream("partial-" + index) << execute_request(*store, request);
    std::filesystem::rename("partial-" + index, "response-" + index);
  }
}
