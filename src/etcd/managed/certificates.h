#pragma once

#include <string>

#include "common/posix.h"
#include "etcd/client/site_store.h"
#include "transport/transport.h"

namespace tidemark::etcd {

// The job's certificate authority, and a client and server certificate for one host. The keys are
// derived from the job's key, so nodes trust each other without an exchange. The files exist in
// memory only, with mode 0600.
class JobCertificates {
 public:
  JobCertificates(const JobKey& key, const std::string& host);

  // The paths are valid in this process, and in a child that inherits both descriptors.
  EtcdCredentials get_credentials() const;
  std::vector<int> get_descriptors() const { return {authority_file_.get(), host_file_.get()}; }

 private:
  FileDescriptor authority_file_;
  // The host's certificate and private key.
  FileDescriptor host_file_;
};

}  // namespace tidemark::etcd
