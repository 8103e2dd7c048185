#include "etcd/managed/member_process.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <thread>

#include "common/detached_task.h"

namespace tidemark::etcd {
namespace {

constexpr std::chrono::milliseconds kMemberRequestTimeout{1000};
constexpr off_t kMaxLogSize = 1 << 20;
constexpr off_t kReportedLogSize = 1000;

std::vector<std::string> build_command(const ClusterLayout& layout, const EtcdCredentials& files,
                                       const MemberOptions& options,
                                       const std::filesystem::path& data_path) {
  std::vector<std::string> member_entries;
  member_entries.reserve(options.members.size());
  for (const MemberIdentity& member : options.members) {
    member_entries.push_back(get_member_name(member) + "=" + layout.get_peer_url(member));
  }
  std::vector<std::string> command = {
      options.release.executable, "--name=" + get_member_name(options.identity),
      "--data-dir=" + data_path.string(),
      "--listen-client-urls=" + layout.get_listen_url(Port::client),
      "--listen-peer-urls=" + layout.get_listen_url(Port::peer),
      "--advertise-client-urls=" + layout.get_client_url(layout.get_self()),
      "--initial-advertise-peer-urls=" + layout.get_peer_url(options.identity),
      fmt::format("--initial-cluster={}", fmt::join(member_entries, ",")),
      fmt::format("--initial-cluster-state={}", options.is_initial_member ? "new" : "existing"),
      // An election takes 0.5 to 1 s, and runs while the nodes detect the same failure.
      "--heartbeat-interval=50", "--election-timeout=500", "--pre-vote",
      // No files are used after a reboot, so a slow disk need not delay a swap.
      "--unsafe-no-fsync",
      // The check refuses a new member for 5 s after any connection was made. A learner cannot
      // endanger the quorum, and only failed members are removed.
      "--strict-reconfig-check=false",
      // Bounds on the history, the Raft log in memory and the files.
      "--auto-compaction-mode=revision", "--auto-compaction-retention=16", "--snapshot-count=1000",
      "--max-snapshots=2", "--max-wals=2",
      // With the default quota, etcd maps 10 GiB, which a finite ulimit -v refuses.
      "--quota-backend-bytes=268435456",
      // The source address of a host with several interfaces need not be the one in its
      // certificate. The certificate itself is still required and verified.
      options.release.version < Version{3, 6, 0}
          ? "--experimental-peer-skip-client-san-verification"
          : "--peer-skip-client-san-verification",
      "--logger=zap", "--log-level=error"};
  for (const std::string prefix : {"--", "--peer-"}) {
    command.insert(
        command.end(),
        {prefix + "client-cert-auth", prefix + "trusted-ca-file=" + files.ca_file,
         prefix + "cert-file=" + files.certificate_file, prefix + "key-file=" + files.key_file});
  }
  return command;
}

std::map<int, int> map_descriptors(const JobCertificates& certificates,
                                   const DataDirectory& directory, const FileDescriptor& log_file) {
  std::map<int, int> descriptors{
      {STDOUT_FILENO, log_file.get()},
      {STDERR_FILENO, log_file.get()},
      {directory.get_user_descriptor(), directory.get_user_descriptor()}};
  for (const int descriptor : certificates.get_descriptors()) descriptors[descriptor] = descriptor;
  return descriptors;
}

// Returns `data_path`, to which it has moved the predecessor's files if there are any.
std::filesystem::path inherit_data(const MemberOptions& options, std::filesystem::path data_path) {
  if (!options.inherited_data_path.empty())
    std::filesystem::rename(options.inherited_data_path, data_path);
  return data_path;
}

FileDescriptor create_file(const DataDirectory& directory, const char* name, int flags) {
  return FileDescriptor(check_system_call(
      ::open((directory.get_path() / name).c_str(), O_RDWR | O_CREAT | O_CLOEXEC | flags, 0600),
      fmt::format("cannot create a {} file in {}", name, directory.get_path().string())));
}

}  // namespace

MemberProcess::MemberProcess(const ClusterLayout& layout, const JobCertificates& certificates,
                             const MemberOptions& options)
    : directory_(options.state_directory),
      log_file_(create_file(directory_, "log", O_APPEND)),
      check_file_(std::make_shared<FileDescriptor>(create_file(directory_, "check", 0))),
      // The user's ETCD_* and proxy variables must not reach the member, and an inherited socket
      // would keep the node's port or connection open. etcd's JSON gateway dials the listen
      // address.
      process_({.command = build_command(layout, certificates.get_credentials(), options,
                                         inherit_data(options, get_data_path())),
                .environment = {"GOMAXPROCS=2", "HTTPS_PROXY=" + options.proxy_url,
                                fmt::format("NO_PROXY={}", kWildcardAddress)},
                .is_isolated = true,
                .descriptors = map_descriptors(certificates, directory_, log_file_)}) {}

std::optional<std::string> MemberProcess::poll_exit_reason() {
  const std::optional<int> status = process_.poll_status();
  // lseek() would wait for a write of etcd that is blocked, because they share the file offset.
  struct stat log_status {};
  ::fstat(log_file_.get(), &log_status);
  const off_t log_size = log_status.st_size;
  if (!status) {
    if (log_size > kMaxLogSize) check_system_call(::ftruncate(log_file_.get(), 0), "ftruncate");
    return std::nullopt;
  }
  std::string log(kReportedLogSize, '\0');
  const off_t offset = std::max<off_t>(log_size - kReportedLogSize, 0);
  log.resize(std::max<ssize_t>(::pread(log_file_.get(), log.data(), log.size(), offset), 0));
  std::replace(log.begin(), log.end(), '\n', ' ');
  return fmt::format("etcd ended with {} {}: {}", WIFEXITED(*status) ? "status" : "signal",
                     WIFEXITED(*status) ? WEXITSTATUS(*status) : WTERMSIG(*status), log);
}

bool MemberProcess::check_disk() {
  if (disk_check_.valid() &&
      disk_check_.wait_for(std::chrono::seconds(0)) != std::future_status::ready)
    return false;
  const bool is_writable = !disk_check_.valid() || disk_check_.get();
  disk_check_ =
      start_detached_task([file = check_file_] { return ::pwrite(file->get(), "", 1, 0) == 1; });
  return is_writable;
}

void MemberProcess::send_signal(int signal_number) {
  if (!process_.poll_status()) ::kill(process_.get_process_id(), signal_number);
}

void check_member_ports(const ClusterLayout& layout) {
  for (const Port port : {Port::client, Port::peer}) layout.open_port(port);
}

ClientOptions get_member_client_options(const ClusterLayout& layout, NodeId node,
                                        const EtcdCredentials& credentials) {
  return {.get_endpoints = [url = layout.get_client_url(node)] { return std::vector{url}; },
          .credentials = credentials,
          .timeout = kMemberRequestTimeout,
          .is_retry_enabled = false};
}

}  // namespace tidemark::etcd
