#include "diagnosis/link_survey.h"

#include <fmt/format.h>

#include <map>

#include "diagnosis/json_messages.h"

namespace tidemark {
namespace {

using namespace std::chrono_literals;
using nlohmann::json;
using Clock = std::chrono::steady_clock;

constexpr uint32_t kMaxPingedNodeCount = 32;
constexpr size_t kPingCount = 9;
constexpr size_t kChunkSize = size_t{256} << 10;
constexpr unsigned kWindowChunkCount = 64;
constexpr auto kTransferTime = 1s;
constexpr auto kFarewellTimeout = 2s;

class Survey {
 public:
  Survey(const FileDescriptor& listener, const TransportOptions& options)
      : self_(options.self.node),
        node_count_(static_cast<uint32_t>(options.addresses.size())),
        transport_(io_context_, listener, options),
        entries_(node_count_, json()) {
    transport_.set_handler(Service::diagnosis, [this](Peer source, const Bytes& message) {
      handle_message(source.node, decode_json_message(message));
    });
    // No job runs, so the chunks can use its service.
    transport_.set_handler(Service::protocol, [this](Peer source, const Bytes&) {
      send_message(source.node, {{"kind", "chunk_received"}});
    });
  }
  Survey(const Survey&) = delete;
  ~Survey() { io_context_.stop(); }

  json measure_round_trips(Clock::duration timeout) {
    for (uint32_t distance = 1; distance < std::min(node_count_, kMaxPingedNodeCount + 1);
         ++distance) {
      round_trips_[get_successor(distance)] = {};
      send_ping(get_successor(distance));
    }
    run_until(timeout, [this] { return pong_count_ == kPingCount * round_trips_.size(); });
    json entry{{"unreachable_nodes", json::array()}, {"round_trip_seconds", 0.0}};
    for (auto& [node, times] : round_trips_) {
      if (times.empty()) {
        entry["unreachable_nodes"].push_back(to_index(node));
        continue;
      }
      std::sort(times.begin(), times.end());
      entry["round_trip_seconds"] = std::max<double>(entry["round_trip_seconds"].get<double>(),
                                                     times[times.size() / 2] / 1.0s);
    }
    return entry;
  }

  std::vector<NodeId> get_reachable_nodes() const {
    std::vector<NodeId> nodes;
    for (const auto& [node, times] : round_trips_) {
      if (!times.empty()) nodes.push_back(node);
    }
    return nodes;
  }

  // Appends to `errors` if the successor answers pings, but receives no chunk.
  double measure_rate(Clock::duration timeout, json& errors) {
    if (node_count_ == 1 || round_trips_.at(get_successor(1)).empty()) return 0;
    chunk_ = Bytes::create(kChunkSize, [](std::span<std::byte> bytes) {
      std::fill(bytes.begin(), bytes.end(), std::byte{});
    });
    const Clock::time_point start = Clock::now();
    for (unsigned index = 0; index < kWindowChunkCount; ++index) send_chunk();
    run_until(timeout + kTransferTime,
              [&] { return received_chunk_count_ != 0 && Clock::now() > start + kTransferTime; });
    chunk_ = {};
    if (received_chunk_count_ == 0) {
      errors.push_back(fmt::format(
          "node {} answers small messages, but none of {} KiB (see the MTU and --start-timeout)",
          to_index(get_successor(1)), kChunkSize >> 10));
    }
    return static_cast<double>(received_chunk_count_ * kChunkSize) /
           ((Clock::now() - start) / 1.0s);
  }

  SurveyResult exchange_entries(const json& entry, Clock::duration timeout) {
    entries_[to_index(self_)] = entry;
    if (self_ != NodeId{0}) {
      send_message(NodeId{0}, {{"kind", "entry"}, {"entry", entry}});
      run_until(2 * timeout, [this] { return verdict_.has_value(); });
      if (!verdict_) return {entries_, false};
      // The loop sends the last reply, without which node 0 would wait for its timeout.
      io_context_.run_for(100ms);
      return {json::array(), *verdict_};
    }
    run_until(timeout, [this] { return entry_count_ + 1 == node_count_; });
    const bool is_healthy = std::all_of(entries_.begin(), entries_.end(), [&](const json& other) {
      return !other.is_null() && other.at("unreachable_nodes").empty() &&
             other.at("host").at("errors").empty() && !has_other_store(other, entry);
    });
    for (uint32_t index = 1; index < node_count_; ++index) {
      if (entries_[index].is_null()) continue;
      send_message(NodeId{index}, {{"kind", "verdict"}, {"is_healthy", is_healthy}});
    }
    run_until(kFarewellTimeout, [this] { return farewell_count_ == entry_count_; });
    return {entries_, is_healthy};
  }

 private:
  NodeId get_successor(uint32_t distance) const {
    return NodeId{(to_index(self_) + distance) % node_count_};
  }

  void run_until(Clock::duration timeout, const std::function<bool()>& is_complete) {
    const Clock::time_point deadline = Clock::now() + timeout;
    while (!is_complete() && Clock::now() < deadline) io_context_.run_one_for(10ms);
  }

  void send_message(NodeId node, const json& message) {
    transport_.send_message({node, kSurveyIncarnation}, Service::diagnosis, Lane::control,
                            {encode_json_message(message)});
  }

  void send_ping(NodeId node) {
    send_message(node, {{"kind", "ping"}, {"time", Clock::now().time_since_epoch().count()}});
  }

  void send_chunk() {
    transport_.send_message({get_successor(1), kSurveyIncarnation}, Service::protocol, Lane::bulk,
                            {chunk_});
  }

  void handle_message(NodeId source, const json& message) {
    const std::string kind = message.at("kind");
    if (kind == "ping") {
      send_message(source, {{"kind", "pong"}, {"time", message.at("time")}});
    } else if (kind == "pong") {
      std::vector<Clock::duration>& times = round_trips_.at(source);
      times.push_back(Clock::now().time_since_epoch() -
                      Clock::duration(message.at("time").get<Clock::rep>()));
      ++pong_count_;
      if (times.size() < kPingCount) send_ping(source);
    } else if (kind == "chunk_received") {
      ++received_chunk_count_;
      if (!chunk_.empty()) send_chunk();
    } else if (kind == "entry") {
      entries_.at(to_index(source)) = message.at("entry");
      ++entry_count_;
    } else if (kind == "verdict") {
      verdict_ = message.at("is_healthy").get<bool>();
      send_message(source, {{"kind", "farewell"}});
    } else if (kind == "farewell") {
      ++farewell_count_;
    }
  }

  const NodeId self_;
  const uint32_t node_count_;
  asio::io_context io_context_{1};
  Transport transport_;
  std::map<NodeId, std::vector<Clock::duration>> round_trips_;
  size_t pong_count_ = 0;
  // Empty unless the transfer is running.
  Bytes chunk_;
  uint64_t received_chunk_count_ = 0;
  json entries_;
  uint32_t entry_count_ = 0;
  uint32_t farewell_count_ = 0;
  std::optional<bool> verdict_;
};

}  // namespace

SurveyResult survey_links(const FileDescriptor& listener, const TransportOptions& options,
                          std::chrono::milliseconds timeout, json host_findings,
                          const PeerCheck& check_peers) {
  Survey survey(listener, options);
  json entry = survey.measure_round_trips(timeout);
  entry["bytes_per_second"] = survey.measure_rate(timeout, host_findings["errors"]);
  if (check_peers) {
    for (const std::string& error : check_peers(survey.get_reachable_nodes()))
      host_findings["errors"].push_back(error);
  }
  entry["host"] = std::move(host_findings);
  // Another node may have started later, and may wait longer for an unreachable one.
  return survey.exchange_entries(entry, timeout + kTransferTime);
}

bool has_other_store(const json& entry, const json& other_entry) {
  const json::json_pointer path("/host/store_id");
  return entry.contains(path) && other_entry.contains(path) && entry[path] != other_entry[path];
}

}  // namespace tidemark
