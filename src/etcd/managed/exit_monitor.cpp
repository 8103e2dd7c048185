#include "etcd/managed/exit_monitor.h"

#include <poll.h>
#include <sys/socket.h>

#include <array>

namespace tidemark::etcd {
namespace {

void reset_connection(FileDescriptor socket) {
  const linger option{.l_onoff = 1, .l_linger = 0};
  ::setsockopt(socket.get(), SOL_SOCKET, SO_LINGER, &option, sizeof option);
}

constexpr auto kIsClosed = [](const auto& entry) { return entry.second.socket.get() < 0; };

}  // namespace

void ExitMonitor::announce_version(uint64_t job_version) {
  const std::scoped_lock lock(mutex_);
  job_version_ = std::max(job_version_, job_version);
  send_versions();
}

void ExitMonitor::send_versions() {
  for (auto& [voter, connection] : outgoing_connections_) {
    const std::string bytes(job_version_ + 1 - connection.first_version - connection.byte_count,
                            '\0');
    connection.byte_count += bytes.size();
    const ssize_t size =
        ::send(connection.socket.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL | MSG_DONTWAIT);
    if (size != std::ssize(bytes)) reset_connection(std::move(connection.socket));
  }
  std::erase_if(outgoing_connections_, kIsClosed);
}

std::vector<MemberIdentity> ExitMonitor::find_unconnected_voters(
    std::vector<MemberIdentity> voters) {
  const std::scoped_lock lock(mutex_);
  for (auto& [voter, connection] : outgoing_connections_) {
    // The voter's node sends nothing, so any event is the end of the connection.
    pollfd request{.fd = connection.socket.get(), .events = POLLIN};
    if (::poll(&request, 1, 0) > 0 || std::erase(voters, voter) == 0)
      reset_connection(std::move(connection.socket));
  }
  std::erase_if(outgoing_connections_, kIsClosed);
  return voters;
}

void ExitMonitor::add_outgoing_connection(const MemberIdentity& voter, FileDescriptor socket,
                                          uint64_t first_version) {
  const std::scoped_lock lock(mutex_);
  outgoing_connections_.try_emplace(voter, Connection{std::move(socket), first_version});
  send_versions();
}

void ExitMonitor::add_incoming_connection(NodeId node, FileDescriptor socket,
                                          uint64_t first_version, bool is_direct) {
  const std::scoped_lock lock(mutex_);
  receive_versions();
  incoming_connections_[node] = {
      .socket = std::move(socket), .first_version = first_version, .is_direct = is_direct};
}

void ExitMonitor::receive_versions() {
  for (auto& [node, connection] : incoming_connections_) {
    std::array<char, 256> buffer{};
    ssize_t size = 0;
    // NOLINTNEXTLINE(clang-analyzer-unix.BlockInCriticalSection): the call does not block.
    while ((size = ::recv(connection.socket.get(), &buffer, buffer.size(), MSG_DONTWAIT)) > 0)
      connection.byte_count += size;
    if (size < 0 && errno == EAGAIN) continue;
    // Without a byte, the peer may have abandoned the handshake.
    if (size == 0 && connection.byte_count != 0 && connection.is_direct) {
      exit_versions_[node] =
          std::max(exit_versions_[node], connection.first_version + connection.byte_count - 1);
    }
    connection.socket = {};
  }
  std::erase_if(incoming_connections_, kIsClosed);
}

std::map<NodeId, uint64_t> ExitMonitor::read_exit_versions() {
  const std::scoped_lock lock(mutex_);
  receive_versions();
  return exit_versions_;
}

}  // namespace tidemark::etcd
