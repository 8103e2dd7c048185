#include "etcd/client/etcd_client.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <random>
#include <utility>

#include "etcd/client/protobuf.h"

namespace tidemark::etcd {
namespace {

using Clock = std::chrono::steady_clock;

// A request that a follower forwarded to a failed leader is lost, and etcd reports that only after
// 5 s. The interval grows, so that retries add little to the load of a slow cluster.
constexpr std::chrono::milliseconds kFirstRetryInterval{100};
constexpr std::chrono::milliseconds kRetryIntervalIncrement{10};
constexpr std::chrono::milliseconds kAuthenticationTimeout{30'000};
constexpr std::chrono::milliseconds kAuthenticationRetryInterval{1000};
constexpr std::chrono::milliseconds kRefusedPasswordDelay{10'000};
// A compression flag, and the message's size in four bytes, big-endian.
constexpr size_t kMessagePrefixSize = 5;
constexpr std::string_view kGrpcOk = "0";
constexpr std::string_view kGrpcUnavailable = "14";
constexpr std::string_view kGrpcUnauthenticated = "16";

std::string add_message_prefix(const std::string& message) {
  std::string bytes(1, '\0');
  for (const int shift : {24, 16, 8, 0}) bytes += static_cast<char>(message.size() >> shift);
  return bytes + message;
}

std::string join_failures(const std::map<std::string, std::string>& failures) {
  std::string text;
  for (const auto& [endpoint, failure] : failures) {
    text += fmt::format("{}{}: {}", text.empty() ? "" : "; ", endpoint, failure);
  }
  return text;
}

}  // namespace

EtcdClient::EtcdClient(ClientOptions options)
    : options_(std::move(options)), pool_(options_.credentials, HttpProtocol::grpc) {}

std::string EtcdClient::call_method(const std::string& method, const std::string& request) {
  RetryPolicy policy{options_.timeout, kFirstRetryInterval, SIZE_MAX};
  if (!options_.is_retry_enabled) policy.max_attempt_count = 1;
  // A token that predates a change of the server's users causes various errors.
  if (was_refused_) token_.reset();
  // The second pass replaces a token that has expired.
  for (int pass = 0; pass < 2; ++pass) {
    if (!token_) token_ = request_token();
    if (auto response = call_with_retries(method, request, *token_, policy)) {
      return std::move(*response);
    }
    token_.reset();
  }
  throw StoreUnavailable("etcd rejects the authentication token");
}

// Each attempt costs the server a password hash that it cannot cancel, so repeating a slow one
// would overload it.
std::string EtcdClient::request_token() {
  const EtcdCredentials& credentials = options_.credentials;
  if (credentials.user.empty()) return credentials.token;
  if (Clock::now() < next_authentication_time_) throw StoreUnavailable(authentication_error_);
  Wire__AuthenticateRequest request = WIRE__AUTHENTICATE_REQUEST__INIT;
  request.name = view_bytes(credentials.user);
  request.password = view_bytes(credentials.password);
  try {
    const auto response =
        call_with_retries("Auth/Authenticate", encode_message(request.base), "",
                          {std::max(options_.timeout, kAuthenticationTimeout),
                           kAuthenticationRetryInterval, options_.get_endpoints().size()});
    if (!response) return "";
    return copy_bytes(decode_message(wire__authenticate_response__unpack, *response)->token);
  } catch (const StoreUnavailable& error) {
    authentication_error_ = error.what();
    if (was_refused_) next_authentication_time_ = Clock::now() + kRefusedPasswordDelay;
    throw;
  }
}

std::string EtcdClient::decode_response(const HttpResult& result) const {
  if (result.status == 0) throw StoreUnavailable(result.body);
  if (!result.grpc_message.empty())
    throw StoreUnavailable(fmt::format("{:.200}", result.grpc_message));
  if (result.grpc_status != kGrpcOk || result.body.size() < kMessagePrefixSize) {
    throw StoreUnavailable(
        fmt::format("the response has no gRPC result (HTTP status {})", result.status));
  }
  std::string response = result.body.substr(kMessagePrefixSize);
  const auto shared_fields = decode_message(wire__response__unpack, response);
  if (!options_.cluster_id.empty() &&
      std::to_string(require_field(shared_fields->header).cluster_id) != options_.cluster_id) {
    throw StoreUnavailable("the response is not from the job's etcd cluster");
  }
  return response;
}

std::optional<std::string> EtcdClient::call_with_retries(const std::string& method,
                                                         const std::string& request,
                                                         const std::string& token,
                                                         const RetryPolicy& policy) {
  const Clock::time_point deadline = Clock::now() + policy.timeout;
  const std::string body = add_message_prefix(request);
  std::map<std::string, std::string> failures;
  std::vector<std::string> endpoints = options_.get_endpoints();
  size_t index =
      std::find(endpoints.begin(), endpoints.end(), preferred_endpoint_) - endpoints.begin();
  if (index == endpoints.size()) index = std::random_device()();

  was_refused_ = false;
  auto interval = policy.first_interval;
  size_t attempt_count = 0;
  size_t failure_count = 0;
  size_t immediate_retry_count = 0;
  while (true) {
    const std::string endpoint = endpoints[index++ % endpoints.size()];
    pool_.start_request(endpoint, "/etcdserverpb." + method, body, token);
    failures.try_emplace(endpoint, fmt::format("no response in {} ms", policy.timeout.count()));
    const bool is_last = ++attempt_count == policy.max_attempt_count;

    const Clock::time_point retry_time =
        is_last ? deadline : std::min(deadline, Clock::now() + interval);
    while (const std::optional<HttpResult> result = pool_.wait_for_result(retry_time)) {
      if (result->grpc_status == kGrpcUnauthenticated ||
          result->grpc_message.ends_with("authentication is not enabled")) {
        pool_.cancel_requests();
        return std::nullopt;
      }
      try {
        std::string response = decode_response(*result);
        pool_.cancel_requests();
        was_refused_ = false;
        preferred_endpoint_ = result->endpoint;
        return response;
      } catch (const StoreUnavailable& error) {
        failures[result->endpoint] = error.what();
        was_refused_ |= !result->grpc_message.empty() && result->grpc_status != kGrpcUnavailable;
      }
      if (++failure_count == policy.max_attempt_count) break;
      // The next endpoint is tried at once, unless all have just failed.
      if (!is_last && ++immediate_retry_count < endpoints.size()) break;
    }
    if (is_last || Clock::now() >= deadline) break;
    if (Clock::now() >= retry_time) {
      immediate_retry_count = 0;
      interval += kRetryIntervalIncrement;
    }
    endpoints = options_.get_endpoints();
  }
  pool_.cancel_requests();
  throw StoreUnavailable(
      fmt::format("etcd request {} failed: {}", method, join_failures(failures)));
}

}  // namespace tidemark::etcd
