// The membership store on a site's etcd cluster.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "membership/store/membership_store.h"

namespace tidemark {

// Empty fields are unused. The files are in PEM format.
struct EtcdCredentials {
  std::string ca_file;
  std::string certificate_file;
  std::string key_file;
  std::string user;
  std::string password;
  // A token that the site has issued, in place of a user.
  std::string token;
  bool verifies_server = true;
  // The HTTP proxy through which the members are reached.
  std::string proxy_url;
};

// Reads the variables that etcdctl reads: ETCDCTL_CACERT, ETCDCTL_CERT, ETCDCTL_KEY, ETCDCTL_USER
// ("name" or "name:password"), ETCDCTL_PASSWORD, ETCDCTL_AUTH_JWT_TOKEN and
// ETCDCTL_INSECURE_SKIP_TLS_VERIFY. Throws std::invalid_argument.
EtcdCredentials read_etcd_credentials_from_environment();

struct EtcdStoreOptions {
  // "http://HOST:PORT", "https://HOST:PORT", "unixs://PATH", or else "HOST:PORT" or "unix://PATH",
  // which use TLS if a file is given or ETCDCTL_INSECURE_TRANSPORT is false.
  std::vector<std::string> endpoints;
  // The register is the key "/tidemark/<job_id>". Each run of a job needs its own ID.
  std::string job_id;
  EtcdCredentials credentials = read_etcd_credentials_from_environment();
};

// Uses the site's etcd cluster. Does not connect. Throws std::exception for invalid options.
std::shared_ptr<MembershipStore> open_etcd_store(const EtcdStoreOptions& options);

}  // namespace tidemark
