#pragma once

#include <chrono>
#include <functional>
#include <string>
#include <vector>

#include "etcd/client/http_pool.h"

namespace tidemark::etcd {

struct ClientOptions {
  // Returns base URLs, at least one. Called before each attempt.
  std::function<std::vector<std::string>()> get_endpoints;
  EtcdCredentials credentials;
  // If not empty, responses from a cluster with another ID are errors.
  std::string cluster_id;
  std::chrono::milliseconds timeout{3000};
  // Whether a request is sent again, to the next endpoint, when it fails or is slow. Earlier
  // attempts continue, and the first success counts.
  bool is_retry_enabled = true;
};

// A client of etcd's gRPC API. One thread at a time calls it.
class EtcdClient {
 public:
  explicit EtcdClient(ClientOptions options);

  // `method` has the form "KV/Txn". The request and the result are encoded messages. The request
  // may be executed more than once. Throws StoreUnavailable.
  std::string call_method(const std::string& method, const std::string& request);

 private:
  struct RetryPolicy {
    std::chrono::milliseconds timeout;
    std::chrono::milliseconds first_interval;
    size_t max_attempt_count;
  };

  // Returns nothing if the server rejects `token`, or does not authenticate users at all.
  std::optional<std::string> call_with_retries(const std::string& method,
                                               const std::string& request, const std::string& token,
                                               const RetryPolicy& policy);
  std::string request_token();
  // Throws StoreUnavailable unless the call has succeeded.
  std::string decode_response(const HttpResult& result) const;

  ClientOptions options_;
  HttpPool pool_;
  // The endpoint that answered last. The first is random, which spreads the clients.
  std::string preferred_endpoint_;
  // Empty if the server needs none, and unset before the authentication.
  std::optional<std::string> token_;
  // A server has refused a request of the latest call, for another reason than an outage.
  bool was_refused_ = false;
  // After a refused password, calls repeat that error until `next_authentication_time_`.
  std::string authentication_error_;
  std::chrono::steady_clock::time_point next_authentication_time_;
};

}  // namespace tidemark::etcd
