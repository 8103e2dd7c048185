#include "transport/address_prefetcher.h"

#include <deque>
#include <set>
#include <thread>

#include "transport/address_cache.h"
#include "transport/dialer.h"

namespace tidemark {
namespace {

using namespace transport;
using std::chrono::milliseconds;

constexpr milliseconds kPollInterval{20};
constexpr milliseconds kQueryTimeout{2000};
// The delay between two rounds over the hosts that have not answered doubles.
constexpr milliseconds kMinRoundDelay{100};
constexpr milliseconds kMaxRoundDelay{10'000};

// One node of each host, beginning after this node, so that the nodes query different hosts.
std::deque<NodeId> list_host_nodes(const TransportOptions& options) {
  std::deque<NodeId> nodes;
  std::set<std::string> hosts;
  for (size_t count = 1; count <= options.addresses.size(); ++count) {
    const auto index =
        static_cast<uint32_t>((to_index(options.self.node) + count) % options.addresses.size());
    const std::string& host = options.addresses[index].host;
    std::error_code is_name;
    asio::ip::make_address(host, is_name);
    if ((is_name || !options.network_address.empty()) && hosts.insert(host).second) {
      nodes.push_back(NodeId{index});
    }
  }
  return nodes;
}

}  // namespace

class AddressPrefetcher::Implementation {
 public:
  explicit Implementation(TransportOptions options)
      : context_(io_context_, std::move(options)), nodes_(list_host_nodes(context_.options)) {
    if (nodes_.empty()) return;
    start_query();
    thread_ = std::jthread([this] { io_context_.run(); });
  }
  Implementation(const Implementation&) = delete;
  ~Implementation() { io_context_.stop(); }

 private:
  void run_after(milliseconds delay, void (Implementation::*method)()) {
    timer_.expires_after(delay);
    timer_.async_wait([this, method](std::error_code) { (this->*method)(); });
  }

  const Route& get_route() { return context_.address_book.get_route(nodes_.front(), false); }

  std::optional<Endpoint> find_network_endpoint() {
    const Route& route = get_route();
    return route.redirection ? route.redirection : route.confirmed_endpoint;
  }

  void start_query() {
    // The node's transport reports the failures that matter.
    context_.address_book.set_absence(nodes_.front(), true);
    deadline_ = Clock::now() + kQueryTimeout;
    if (!context_.options.network_address.empty()) {
      // The peer's reply ends the need for a connection, so no handshake completes.
      dialer_ = std::make_shared<Dialer>(
          context_, DialTarget{nodes_.front(), std::nullopt, Lane::control},
          Dialer::Callbacks{[this] { return !find_network_endpoint(); }, [](Session) {},
                            [this](DialFailure) { deadline_ = Clock::now(); }});
      dialer_->update_state();
    }
    poll_query();
  }

  void poll_query() {
    const Route& route = get_route();
    const bool is_pending = dialer_ ? !find_network_endpoint() : route.is_resolving;
    if (is_pending && Clock::now() < deadline_) {
      return run_after(kPollInterval, &Implementation::poll_query);
    }
    HostAddresses addresses;
    for (const Endpoint& endpoint : route.endpoints) {
      addresses.resolved_addresses.push_back(endpoint.address());
    }
    if (const auto endpoint = find_network_endpoint()) {
      addresses.network_address = endpoint->address();
    }
    const bool has_failed = is_pending || route.endpoints.empty();
    get_address_cache().set_addresses(context_.options.addresses[to_index(nodes_.front())].host,
                                      std::move(addresses));
    finish_query(has_failed);
  }

  void finish_query(bool has_failed) {
    dialer_.reset();
    if (has_failed) failed_nodes_.push_back(nodes_.front());
    nodes_.pop_front();
    milliseconds delay(context_.options.addresses.size());
    if (nodes_.empty()) {
      nodes_.swap(failed_nodes_);
      delay += std::exchange(round_delay_, std::min(2 * round_delay_, kMaxRoundDelay));
    }
    if (!nodes_.empty()) run_after(delay, &Implementation::start_query);
  }

  asio::io_context io_context_{1};
  Context context_;
  // The current query is for the first of these.
  std::deque<NodeId> nodes_;
  std::deque<NodeId> failed_nodes_;
  std::shared_ptr<Dialer> dialer_;
  TimePoint deadline_;
  milliseconds round_delay_ = kMinRoundDelay;
  asio::steady_timer timer_{io_context_};
  std::jthread thread_;
};

AddressPrefetcher::AddressPrefetcher(TransportOptions options)
    : implementation_(std::make_unique<Implementation>(std::move(options))) {}

AddressPrefetcher::~AddressPrefetcher() = default;

}  // namespace tidemark
