#include "membership/detection/store_client.h"

#include <fmt/format.h>

namespace tidemark::membership {
namespace {

constexpr Duration kRetryInterval = 100ms;
constexpr Duration kHungRequestTimeout = 1s;

}  // namespace

void StoreClient::poll_store(Duration interval) {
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
  needs_read_ = result.error || (is_swapping_ && !result.record);
  if (!is_swapping_ && !result.error) has_read_ = true;
  const uint64_t version = result.record ? result.record->version : 0;
  // Without this delay, a store that serves old values would be asked in a tight loop.
  const bool is_stale = !is_swapping_ && version < swap_version_;
  if (result.error || is_stale) retry_time_ = view_.now + kRetryInterval;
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
