// tidemark-link-probe: the round trip of a blocking TCP ping-pong, and the rate of one stream.
#include <arpa/inet.h>
#include <fmt/format.h>
#include <netinet/tcp.h>

#include <CLI/CLI.hpp>
#include <iostream>
#include <thread>

#include "common/decimal_options.h"
#include "common/posix.h"
#include "workloads/harness/measurement.h"

namespace tidemark::bench {
namespace {

constexpr size_t kRoundTripCount = 1000;
constexpr double kTransferSeconds = 0.5;
constexpr double kConnectTimeoutSeconds = 30;
constexpr size_t kBlockSize = 256 << 10;
constexpr int kEnabled = 1;

// Accepted sockets inherit the options.
FileDescriptor create_socket() {
  FileDescriptor socket(check_system_call(::socket(AF_INET, SOCK_STREAM, 0), "socket"));
  ::setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &kEnabled, sizeof kEnabled);
  ::setsockopt(socket.get(), IPPROTO_TCP, TCP_NODELAY, &kEnabled, sizeof kEnabled);
  return socket;
}

size_t send_bytes(const FileDescriptor& socket, const std::vector<char>& block, size_t size) {
  return check_system_call(::send(socket.get(), block.data(), size, MSG_NOSIGNAL), "send");
}

size_t receive_bytes(const FileDescriptor& socket, std::vector<char>& block) {
  return check_system_call(::recv(socket.get(), block.data(), block.size(), 0), "recv");
}

void serve_probe(const sockaddr* address) {
  const FileDescriptor listener = create_socket();
  check_system_call(::bind(listener.get(), address, sizeof(sockaddr_in)), "bind");
  check_system_call(::listen(listener.get(), 1), "listen");
  const FileDescriptor socket(
      check_system_call(::accept(listener.get(), nullptr, nullptr), "accept"));
  std::vector<char> block(kBlockSize);
  for (size_t index = 0; index < kRoundTripCount; ++index) {
    send_bytes(socket, block, receive_bytes(socket, block));
  }
  while (receive_bytes(socket, block) > 0) continue;
}

FileDescriptor connect_when_listening(const sockaddr* address) {
  for (const Stopwatch stopwatch;; std::this_thread::sleep_for(std::chrono::milliseconds(20))) {
    FileDescriptor socket = create_socket();
    const int result = ::connect(socket.get(), address, sizeof(sockaddr_in));
    if (result == 0 || errno != ECONNREFUSED || stopwatch.get_seconds() > kConnectTimeoutSeconds) {
      check_system_call(result, "connect");
      return socket;
    }
  }
}

void run_probe(const sockaddr* address) {
  const FileDescriptor socket = connect_when_listening(address);
  std::vector<char> block(kBlockSize);
  std::vector<double> round_trips(kRoundTripCount);
  for (double& seconds : round_trips) {
    seconds = measure_seconds([&] {
      send_bytes(socket, block, 1);
      check_equal("the size of the reply", receive_bytes(socket, block), 1);
    });
  }
  const Stopwatch stopwatch;
  size_t sent_bytes = 0;
  while (stopwatch.get_seconds() < kTransferSeconds) {
    sent_bytes += send_bytes(socket, block, block.size());
  }
  ::shutdown(socket.get(), SHUT_WR);
  receive_bytes(socket, block);  // Returns when the server has read everything.
  std::cout << Json{{"bytes_per_second", sent_bytes / stopwatch.get_seconds()},
                    {"round_trip_seconds", summarize_durations(round_trips).p50_seconds}}
            << std::endl;
}

}  // namespace
}  // namespace tidemark::bench

int main(int argument_count, char** arguments) try {
  CLI::App parser("Measures one TCP connection. The client prints one JSON line.");
  std::string role;
  std::string host;
  uint16_t port = 0;
  parser.add_option("role", role)->required()->check(CLI::IsMember({"server", "client"}));
  parser.add_option("address", host, "The server's address")->required()->check(CLI::ValidIPV4);
  parser.add_option("port", port)->required();
  tidemark::require_decimal_integers(parser);
  CLI11_PARSE(parser, argument_count, arguments);
  const sockaddr_in address{AF_INET, htons(port), {::inet_addr(host.c_str())}};
  const auto run_role =
      role == "server" ? tidemark::bench::serve_probe : tidemark::bench::run_probe;
  run_role(reinterpret_cast<const sockaddr*>(&address));
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "tidemark-link-probe: {}\n", error.what());
  return 1;
}
