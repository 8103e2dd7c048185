#pragma once

#include <chrono>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "etcd/client/site_store.h"

namespace tidemark::etcd {

struct HttpResult {
  std::string endpoint;
  // 0 if there was no response.
  long status = 0;
  // The response, or the reason why there was none.
  std::string body;
  // The values of the trailers of these names, or empty.
  std::string grpc_status;
  std::string grpc_message;
};

// etcd's client port serves both, and its peer port only HTTP/1.1.
enum class HttpProtocol : uint8_t { http1, grpc };

// Concurrent POST requests. Ignores proxy variables. One thread at a time calls it.
class HttpPool {
 public:
  // Uses the TLS files of `credentials`.
  HttpPool(EtcdCredentials credentials, HttpProtocol protocol);
  ~HttpPool();

  // `endpoint` has the scheme http, https, unix or unixs. `token` is the value of that header, or
  // empty.
  void start_request(const std::string& endpoint, const std::string& path, const std::string& body,
                     const std::string& token);
  // Returns the next request to finish, or nothing at `deadline`.
  std::optional<HttpResult> wait_for_result(std::chrono::steady_clock::time_point deadline);
  void cancel_requests();

 private:
  struct Request;

  EtcdCredentials credentials_;
  HttpProtocol protocol_;
  void* multi_handle_;
  // By libcurl handle.
  std::map<void*, std::unique_ptr<Request>> requests_;
};

}  // namespace tidemark::etcd
