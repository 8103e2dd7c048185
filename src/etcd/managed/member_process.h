#pragma once

#include <filesystem>
#include <future>
#include <optional>
#include <string>
#include <vector>

#include "common/subprocess.h"
#include "etcd/client/etcd_client.h"
#include "etcd/managed/certificates.h"
#include "etcd/managed/cluster_layout.h"
#include "etcd/managed/data_directory.h"
#include "etcd/managed/etcd_release.h"

namespace tidemark::etcd {

// The subdirectory of a DataDirectory that has etcd's own files.
inline constexpr const char* kDataDirectoryName = "data";

struct MemberOptions {
  EtcdRelease release;
  std::filesystem::path state_directory;
  // See ConnectProxy.
  std::string proxy_url;
  MemberIdentity identity;
  // All members, including this one.
  std::vector<MemberIdentity> members;
  // Whether `members` are the initial members of a new cluster.
  bool is_initial_member = false;
  // If it is not empty, the member takes this directory of its predecessor; see LogHandover.
  std::filesystem::path inherited_data_path;
};

// An etcd process in this node's process group. It is killed, and its data removed, when this
// object is destroyed or the thread that created it ends.
class MemberProcess {
 public:
  // Throws std::system_error.
  MemberProcess(const ClusterLayout& layout, const JobCertificates& certificates,
                const MemberOptions& options);

  // Nothing while the process runs; then its status and the end of its log.
  std::optional<std::string> poll_exit_reason();
  // Returns false if the previous write is blocked or has failed. Unless it is blocked, starts
  // another on a thread of its own. An idle etcd does not access its disk, so it notices neither.
  bool check_disk();
  void send_signal(int signal_number);
  std::filesystem::path get_data_path() const { return directory_.get_path() / kDataDirectoryName; }

 private:
  DataDirectory directory_;
  FileDescriptor log_file_;
  std::shared_ptr<FileDescriptor> check_file_;
  std::future<bool> disk_check_;
  Subprocess process_;
};

// Throws std::exception if a port of this node's member is in use.
void check_member_ports(const ClusterLayout& layout);

// For single requests to the member of `node`.
ClientOptions get_member_client_options(const ClusterLayout& layout, NodeId node,
                                        const EtcdCredentials& credentials);

}  // namespace tidemark::etcd
