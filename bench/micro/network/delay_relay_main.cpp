// tidemark-delay-relay: routes IPv4 packets between the TUN devices of network namespaces, with a
// constant delay. It replaces netem, which not every kernel has.
#include <arpa/inet.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <netinet/ip.h>
#include <poll.h>
#include <sched.h>
#include <sys/ioctl.h>

#include <CLI/CLI.hpp>
#include <chrono>
#include <cstring>
#include <deque>
#include <iostream>

#include "common/decimal_options.h"
#include "common/posix.h"

namespace tidemark::bench {
namespace {

using Clock = std::chrono::steady_clock;

// While the queue is full, packets wait in the devices' own queues.
constexpr size_t kMaxQueueLength = 4096;

struct Packet {
  Clock::time_point due_time;
  int device;
  std::string bytes;
};

// Attaches to the device eth0 of a namespace that `ip netns add` created.
FileDescriptor open_device(const std::string& namespace_name) {
  const std::string path = "/run/netns/" + namespace_name;
  const FileDescriptor network(check_system_call(::open(path.c_str(), O_RDONLY), path));
  check_system_call(::setns(network.get(), CLONE_NEWNET), "setns " + path);
  FileDescriptor device(
      check_system_call(::open("/dev/net/tun", O_RDWR | O_NONBLOCK), "/dev/net/tun"));
  ifreq request{};
  std::strcpy(request.ifr_name, "eth0");
  request.ifr_flags = IFF_TUN | IFF_NO_PI;
  check_system_call(::ioctl(device.get(), TUNSETIFF, &request), "TUNSETIFF in " + path);
  return device;
}

// Device i has the address `first_address` + i. Packets for other addresses are dropped.
[[noreturn]] void relay_packets(const std::vector<FileDescriptor>& devices, uint32_t first_address,
                                Clock::duration delay) {
  std::vector<pollfd> requests;
  requests.reserve(devices.size());
  for (const FileDescriptor& device : devices) requests.push_back({device.get(), POLLIN});
  std::deque<Packet> queue;
  std::vector<char> buffer(IP_MAXPACKET);
  for (;;) {
    for (; !queue.empty() && queue.front().due_time <= Clock::now(); queue.pop_front()) {
      const Packet& packet = queue.front();
      check_system_call(::write(packet.device, packet.bytes.data(), packet.bytes.size()), "write");
    }
    const auto remaining = queue.empty() ? delay : queue.front().due_time - Clock::now();
    const timespec timeout{0, std::max<int64_t>(0, std::chrono::nanoseconds(remaining).count())};
    const size_t request_count = queue.size() < kMaxQueueLength ? requests.size() : 0;
    check_system_call(
        ::ppoll(requests.data(), request_count, queue.empty() ? nullptr : &timeout, nullptr),
        "ppoll");
    const auto due_time = Clock::now() + delay;
    for (size_t index = 0; index < request_count; ++index) {
      if (requests[index].revents == 0) continue;
      const size_t size =
          check_system_call(::read(requests[index].fd, buffer.data(), buffer.size()), "read");
      iphdr header{};
      std::memcpy(&header, buffer.data(), sizeof header);
      const uint32_t target = ntohl(header.daddr) - first_address;
      if (size < sizeof header || header.version != 4 || target >= devices.size()) continue;
      queue.push_back({due_time, devices[target].get(), {buffer.data(), size}});
    }
  }
}

}  // namespace
}  // namespace tidemark::bench

int main(int argument_count, char** arguments) try {
  using namespace tidemark;
  CLI::App parser("Delays packets between namespaces until it is terminated. Needs root.");
  int64_t delay_us = 0;
  std::string first_address;
  std::vector<std::string> namespaces;
  parser.add_option("--delay-us", delay_us, "One way")->required()->check(CLI::Range(0, 999'999));
  parser.add_option("--first-address", first_address)->required()->check(CLI::ValidIPV4);
  parser.add_option("namespaces", namespaces, "In the order of their addresses")->required();
  tidemark::require_decimal_integers(parser);
  CLI11_PARSE(parser, argument_count, arguments);

  std::vector<FileDescriptor> devices;
  devices.reserve(namespaces.size());
  for (const std::string& name : namespaces) devices.push_back(bench::open_device(name));
  // A real-time process has no timer slack, and does not wait for a core on a busy machine.
  const sched_param priority{1};
  check_system_call(::sched_setscheduler(0, SCHED_FIFO, &priority), "sched_setscheduler");
  std::cout << R"({"ready":true})" << std::endl;
  bench::relay_packets(devices, ntohl(::inet_addr(first_address.c_str())),
                       std::chrono::microseconds(delay_us));
} catch (const std::exception& error) {
  fmt::print(stderr, "tidemark-delay-relay: {}\n", error.what());
  return 1;
}
