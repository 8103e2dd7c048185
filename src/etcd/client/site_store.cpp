// Options of the store on a site's etcd cluster. They have the meanings that etcdctl gives them.
#include "etcd/client/site_store.h"

#include <fmt/format.h>

#include <cstdlib>
#include <regex>

#include "common/posix.h"
#include "etcd/client/etcd_store.h"

namespace tidemark {
namespace {

using std::chrono::milliseconds;

// std::regex recurses once per character.
constexpr size_t kMaxParsedLength = 300;

std::string get_variable(const char* name) {
  const char* value = std::getenv(name);
  return value == nullptr ? "" : value;
}

bool read_boolean_variable(const char* name, bool default_value) {
  const std::string text = get_variable(name);
  if (text.empty()) return default_value;
  for (const char* word : {"1", "t", "T", "true", "True", "TRUE"}) {
    if (text == word) return true;
  }
  for (const char* word : {"0", "f", "F", "false", "False", "FALSE"}) {
    if (text == word) return false;
  }
  throw std::invalid_argument(fmt::format("{} is '{}': expected true or false", name, text));
}

// Returns 0 if the variable is unset.
milliseconds read_duration_variable(const char* name) {
  static const std::regex kTerm(R"((\d{1,9}\.?\d{0,9}|\.\d{1,9})(ns|us|ms|s|m|h))");
  static const std::map<std::string, double> kMillisecondsPerUnit{
      {"ns", 1e-6}, {"us", 1e-3}, {"ms", 1}, {"s", 1e3}, {"m", 60e3}, {"h", 3600e3}};
  const std::string text = get_variable(name);
  double total_ms = 0;
  std::smatch term;
  for (std::string rest = text; !rest.empty() && text != "0"; rest = term.suffix()) {
    if (!std::regex_search(rest, term, kTerm, std::regex_constants::match_continuous)) {
      throw std::invalid_argument(
          fmt::format("{} is '{}': expected a duration such as 500ms or 1m30s", name, text));
    }
    total_ms += std::stod(term[1]) * kMillisecondsPerUnit.at(term[2]);
  }
  return milliseconds(static_cast<int64_t>(std::min(total_ms, kMillisecondsPerUnit.at("h"))));
}

// Returns the CA certificates that etcdctl trusts by default, or an empty string. libcurl ignores
// SSL_CERT_FILE, and its own default path belongs to the distribution that built it.
std::string find_system_ca_file() {
  if (std::string path = get_variable("SSL_CERT_FILE"); !path.empty()) return path;
  for (const char* path : {"/etc/ssl/certs/ca-certificates.crt", "/etc/pki/tls/certs/ca-bundle.crt",
                           "/etc/ssl/ca-bundle.pem"}) {
    if (::access(path, R_OK) == 0) return path;
  }
  return "";
}

// Returns a base URL for HttpPool.
std::string normalize_endpoint(const std::string& endpoint, bool uses_tls) {
  static const std::regex kSocketPattern(R"(\s*unix(s?):(?://)?(\S+)\s*)");
  static const std::regex kHostPattern(
      R"(\s*(http(s?)://)?([\w.-]+|\[[\da-f:.]+\]):(\d{1,5})/?\s*)", std::regex::icase);
  std::smatch match;
  if (endpoint.size() <= kMaxParsedLength) {
    if (std::regex_match(endpoint, match, kSocketPattern)) {
      return fmt::format("{}://{}", uses_tls || match.length(1) != 0 ? "unixs" : "unix",
                         match.str(2));
    }
    if (std::regex_match(endpoint, match, kHostPattern) && std::stoi(match[4]) != 0 &&
        std::stoi(match[4]) <= UINT16_MAX) {
      if (match[1].matched) uses_tls = match.length(2) != 0;
      return fmt::format("{}://{}:{}", uses_tls ? "https" : "http", match.str(3), match.str(4));
    }
  }
  throw std::invalid_argument(
      fmt::format("invalid etcd endpoint '{}': expected HOST:PORT, http://HOST:PORT, "
                  "https://HOST:PORT or unix://PATH",
                  endpoint));
}

}  // namespace

EtcdCredentials read_etcd_credentials_from_environment() {
  EtcdCredentials credentials{
      .ca_file = get_variable("ETCDCTL_CACERT"),
      .certificate_file = get_variable("ETCDCTL_CERT"),
      .key_file = get_variable("ETCDCTL_KEY"),
      .user = get_variable("ETCDCTL_USER"),
      .password = get_variable("ETCDCTL_PASSWORD"),
      .token = get_variable("ETCDCTL_AUTH_JWT_TOKEN"),
      .verifies_server = !read_boolean_variable("ETCDCTL_INSECURE_SKIP_TLS_VERIFY", false)};
  const size_t separator = credentials.user.find(':');
  if (credentials.password.empty() && separator != std::string::npos) {
    credentials.password = credentials.user.substr(separator + 1);
    credentials.user.resize(separator);
  }
  return credentials;
}

std::shared_ptr<MembershipStore> open_etcd_store(const EtcdStoreOptions& options) {
  if (options.endpoints.empty()) throw std::invalid_argument("the list of etcd endpoints is empty");
  if (options.job_id.empty()) throw std::invalid_argument("the job ID for etcd is empty");
  EtcdCredentials credentials = options.credentials;
  bool uses_tls = !read_boolean_variable("ETCDCTL_INSECURE_TRANSPORT", true);
  for (const std::string& file :
       {credentials.ca_file, credentials.certificate_file, credentials.key_file}) {
    if (file.empty()) continue;
    check_system_call(::access(file.c_str(), R_OK),
                      fmt::format("cannot read the etcd TLS file '{}'", file));
    uses_tls = true;
  }
  if (credentials.ca_file.empty()) credentials.ca_file = find_system_ca_file();
  std::vector<std::string> endpoints(options.endpoints);
  for (std::string& endpoint : endpoints) endpoint = normalize_endpoint(endpoint, uses_tls);
  etcd::ClientOptions client{.get_endpoints = [endpoints] { return endpoints; },
                             .credentials = credentials};
  client.timeout = std::max(client.timeout, read_duration_variable("ETCDCTL_COMMAND_TIMEOUT")) +
                   read_duration_variable("ETCDCTL_DIAL_TIMEOUT");
  return std::make_shared<etcd::EtcdStore>(std::move(client), options.job_id);
}

}  // namespace tidemark
