#include "etcd/client/http_pool.h"

#include <curl/curl.h>

#include "common/check.h"
#include "etcd/client/crypto.h"

namespace tidemark::etcd {
namespace {

// etcd limits a value to 1.5 MiB by default.
constexpr size_t kMaxResponseSize = size_t{16} << 20;
constexpr long kMaxIdleConnectionCount = 5;

size_t append_response(char* data, size_t /*element_size*/, size_t size, void* output) {
  auto& response = *static_cast<std::string*>(output);
  if (response.size() + size > kMaxResponseSize) return 0;
  response.append(data, size);
  return size;
}

size_t parse_header(char* data, size_t /*element_size*/, size_t size, void* output) {
  auto& result = *static_cast<HttpResult*>(output);
  std::string_view line(data, size);
  line = line.substr(0, line.find('\r'));
  const auto read_value = [line](std::string_view prefix, std::string& value) {
    if (line.starts_with(prefix)) value = line.substr(prefix.size());
  };
  read_value("grpc-status: ", result.grpc_status);
  read_value("grpc-message: ", result.grpc_message);
  return size;
}

void set_destination(CURL* handle, std::string endpoint, const std::string& path,
                     HttpProtocol protocol) {
  if (endpoint.starts_with("unix")) {
    const std::string socket_path = endpoint.substr(endpoint.find("://") + 3);
    curl_easy_setopt(handle, CURLOPT_UNIX_SOCKET_PATH, socket_path.c_str());
    endpoint = endpoint.starts_with("unixs") ? "https://localhost" : "http://localhost";
  }
  curl_easy_setopt(handle, CURLOPT_URL, (endpoint + path).c_str());
  const bool uses_tls = endpoint.starts_with("https");
  long version = uses_tls ? CURL_HTTP_VERSION_2TLS : CURL_HTTP_VERSION_2_PRIOR_KNOWLEDGE;
  if (protocol == HttpProtocol::http1) version = CURL_HTTP_VERSION_1_1;
  curl_easy_setopt(handle, CURLOPT_HTTP_VERSION, version);
  // libcurl 7.88 fails the second request on an HTTP/2 connection without TLS.
  curl_easy_setopt(handle, CURLOPT_FORBID_REUSE, long{!uses_tls});
}

void set_tls_options(CURL* handle, const EtcdCredentials& credentials) {
  if (!credentials.verifies_server) {
    curl_easy_setopt(handle, CURLOPT_SSL_VERIFYPEER, 0L);
    curl_easy_setopt(handle, CURLOPT_SSL_VERIFYHOST, 0L);
  }
  if (!credentials.ca_file.empty()) {
    curl_easy_setopt(handle, CURLOPT_CAINFO, credentials.ca_file.c_str());
    curl_easy_setopt(handle, CURLOPT_CAPATH, nullptr);
  }
  if (!credentials.certificate_file.empty()) {
    curl_easy_setopt(handle, CURLOPT_SSLCERT, credentials.certificate_file.c_str());
  }
  if (!credentials.key_file.empty()) {
    curl_easy_setopt(handle, CURLOPT_SSLKEY, credentials.key_file.c_str());
  }
}

}  // namespace

struct HttpPool::Request {
  ~Request() {
    curl_multi_remove_handle(multi_handle, handle);
    curl_easy_cleanup(handle);
    curl_slist_free_all(headers);
  }

  CURLM* multi_handle = nullptr;
  CURL* handle = curl_easy_init();
  curl_slist* headers = nullptr;
  HttpResult result;
  char error_text[CURL_ERROR_SIZE] = {};
};

HttpPool::HttpPool(EtcdCredentials credentials, HttpProtocol protocol)
    : credentials_(std::move(credentials)), protocol_(protocol) {
  initialize_crypto();
  static const CURLcode kInitializationResult = curl_global_init(CURL_GLOBAL_DEFAULT);
  multi_handle_ = curl_multi_init();
  TIDEMARK_CHECK(kInitializationResult == CURLE_OK && multi_handle_ != nullptr);
  curl_multi_setopt(multi_handle_, CURLMOPT_MAXCONNECTS, kMaxIdleConnectionCount);
  // A retry must not share the connection on which the earlier attempt hangs.
  curl_multi_setopt(multi_handle_, CURLMOPT_PIPELINING, long{CURLPIPE_NOTHING});
}

HttpPool::~HttpPool() {
  cancel_requests();
  curl_multi_cleanup(multi_handle_);
}

void HttpPool::start_request(const std::string& endpoint, const std::string& path,
                             const std::string& body, const std::string& token) {
  auto request = std::make_unique<Request>();
  CURL* handle = request->handle;
  TIDEMARK_CHECK(handle != nullptr);
  request->multi_handle = multi_handle_;
  request->result.endpoint = endpoint;
  set_destination(handle, endpoint, path, protocol_);
  if (protocol_ == HttpProtocol::grpc) {
    for (const std::string& header : {std::string("content-type: application/grpc"),
                                      std::string("te: trailers"), "token:" + token}) {
      request->headers = curl_slist_append(request->headers, header.c_str());
    }
  }
  curl_easy_setopt(handle, CURLOPT_HTTPHEADER, request->headers);
  curl_easy_setopt(handle, CURLOPT_POSTFIELDSIZE, static_cast<long>(body.size()));
  curl_easy_setopt(handle, CURLOPT_COPYPOSTFIELDS, body.data());
  curl_easy_setopt(handle, CURLOPT_PROXY, credentials_.proxy_url.c_str());
  curl_easy_setopt(handle, CURLOPT_NOPROXY, "");
  curl_easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
#if CURL_AT_LEAST_VERSION(7, 87, 0)
  // Without this option, a cancellation waits for a name lookup that is in progress.
  curl_easy_setopt(handle, CURLOPT_QUICK_EXIT, 1L);
#endif
  curl_easy_setopt(handle, CURLOPT_HEADERFUNCTION, parse_header);
  curl_easy_setopt(handle, CURLOPT_HEADERDATA, &request->result);
  curl_easy_setopt(handle, CURLOPT_WRITEFUNCTION, append_response);
  curl_easy_setopt(handle, CURLOPT_WRITEDATA, &request->result.body);
  curl_easy_setopt(handle, CURLOPT_ERRORBUFFER, request->error_text);
  set_tls_options(handle, credentials_);
  curl_multi_add_handle(multi_handle_, handle);
  requests_.emplace(handle, std::move(request));
}

std::optional<HttpResult> HttpPool::wait_for_result(
    std::chrono::steady_clock::time_point deadline) {
  int count = 0;
  while (true) {
    curl_multi_perform(multi_handle_, &count);
    if (const CURLMsg* message = curl_multi_info_read(multi_handle_, &count)) {
      const CURLcode code = message->data.result;
      const auto request = std::move(requests_.extract(message->easy_handle).mapped());
      HttpResult result = std::move(request->result);
      if (code == CURLE_OK) {
        curl_easy_getinfo(request->handle, CURLINFO_RESPONSE_CODE, &result.status);
      } else {
        result.body = request->error_text[0] != 0 ? request->error_text : curl_easy_strerror(code);
      }
      return result;
    }
    const auto remaining =
        std::chrono::ceil<std::chrono::milliseconds>(deadline - std::chrono::steady_clock::now());
    if (remaining.count() <= 0) return std::nullopt;
    curl_multi_poll(multi_handle_, nullptr, 0, static_cast<int>(remaining.count()), nullptr);
  }
}

void HttpPool::cancel_requests() { requests_.clear(); }

}  // namespace tidemark::etcd
