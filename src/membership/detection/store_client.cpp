#include "membership/detection/store_client.h"

#include <fmt/format.h>

namespace tidemark::membership {
namespace {

constexpr Duration kRetryInterval = 100ms;
constexpr Duration kHungRequestTimeout = 1s;
// These bound the requests of all nodes together, which could otherwise keep the store overloaded.
constexpr Duration kMinPollIntervalPerNode = 2ms;
constexpr Duration kMaxRetryDelayPerNode = 10ms;
constexpr unsigned kMaxRetryDoublingCount = 10;

}  // namespace

void StoreClient::poll_store(Duration interval) {
  interval = std::max(interval, kMinPollIntervalPerNode * view_.get_node_count());
  if (!request_time_ && view_.now - result_time_ >= interval) needs_read_ = true;
}

void StoreClient::start_due_read() {
  if (!needs_read_ || !is_ready()) return;
  is_swapping_ = false;
  request_time_ = view_.now;
  view_.host.read_record();
}

void StoreClient::swap_record(JobRecord record) {
  is_swapping_ = true;
  swap_version_ = record.version;
  request_time_ = view_.now;
  view_.host.swap_record(std::make_shared<const JobRecord>(std::move(record)));
}

void StoreClient::handle_result(const StoreResult& result) {
  if (result.error || is_hung()) unavailable_time_ = view_.now;
  request_time_.reset();
  result_time_ = view_.now;
  error_ = result.error;
  failure_count_ = result.error ? failure_count_ + 1 : 0;
  needs_read_ = result.error || (is_swapping_ && !result.record);
  if (!is_swapping_ && !result.error) has_read_ = true;
  const uint64_t version = result.record ? result.record->version : 0;
  // Without this delay, a store that serves old values would be asked in a tight loop.
  const bool is_stale = !is_swapping_ && version < swap_version_;
  if (result.error || is_stale) retry_time_ = view_.now + get_retry_delay();
}

// The first member is normally the coordinator, on which a recovery depends.
Duration StoreClient::get_retry_delay() const {
  const bool is_first_member =
      view_.record && view_.record->configuration.members.front() == view_.options.self;
  if (!view_.is_large_job() || is_first_member || failure_count_ <= 1) return kRetryInterval;
  const Duration delay =
      std::min(kRetryInterval * (1 << std::min(failure_count_ - 1, kMaxRetryDoublingCount)),
               kMaxRetryDelayPerNode * view_.get_node_count());
  // Nodes that have failed together must not retry together.
  return delay - delay / 2 * to_index(view_.get_node()) / view_.get_node_count();
}

bool StoreClient::is_hung() const {
  return request_time_ && view_.now - *request_time_ >= kHungRequestTimeout;
}

Duration StoreClient::get_available_time() const {
  return is_available() ? view_.now - unavailable_time_ : 0s;
}

std::string StoreClient::describe_state() const {
  if (error_) return fmt::format("the membership store is unavailable: {}", *error_);
  if (is_hung()) return "the membership store does not answer";
  return "the membership store has not accepted a new configuration";
}

}  // namespace tidemark::membership
