// A TCP proxy on loopback that injects faults. It has no thread: the test calls forward_bytes().
#pragma once

#include <array>
#include <cstdint>
#include <limits>
#include <list>
#include <random>
#include <string>
#include <vector>

#include "common/posix.h"

namespace tidemark {

// A non-blocking socket. The connection completes or fails in the background.
FileDescriptor connect_to_loopback(uint16_t port);

// A listener whose port stays reserved after shutdown().
FileDescriptor open_loopback_listener();

class TestProxy {
 public:
  enum class Fault : uint8_t { none, reset, flip_bit, repeat_bytes, insert_bytes };
  static constexpr size_t kUnlimited = std::numeric_limits<size_t>::max();

  explicit TestProxy(uint16_t target_port);

  uint16_t get_port() const;
  // Refuses new connections and keeps the current ones.
  void stop_listening();
  // Returns whether any bytes moved.
  bool forward_bytes();

  // Each later connection suffers `fault` at a seeded offset below `max_offset`.
  void inject_faults(Fault fault, size_t max_offset);
  // The current connections stay open but never forward again, like TCP in a long back-off.
  void freeze_connections();
  // Both ends of the current connections receive a TCP reset.
  void reset_connections();
  // Bytes that may still pass toward the target (direction 0) or back (direction 1).
  void set_quota(size_t direction, size_t size) { quotas_.at(direction) = size; }
  // Each later connection forwards only its first `size` bytes toward the target.
  void limit_connections(size_t size) { connection_quota_ = size; }
  size_t get_fault_count() const { return fault_count_; }

  // The bytes of one connection toward the target and back.
  using Recording = std::array<std::string, 2>;
  // Records each later connection.
  void start_recording() { is_recording_ = true; }
  const std::list<Recording>& get_recordings() const { return recordings_; }

 private:
  struct Tunnel {
    // The client's side, then the target's.
    std::array<FileDescriptor, 2> sockets;
    std::array<std::vector<char>, 2> buffers;
    size_t bytes_until_fault = kUnlimited;
    size_t quota = kUnlimited;
    Recording* recording = nullptr;
    bool is_frozen = false;
    bool is_closed = false;
  };

  bool forward_direction(Tunnel& tunnel, size_t direction);
  void apply_fault(Tunnel& tunnel, size_t direction);

  uint16_t target_port_;
  FileDescriptor listener_;
  std::list<Tunnel> tunnels_;
  std::array<size_t, 2> quotas_{kUnlimited, kUnlimited};
  size_t connection_quota_ = kUnlimited;
  Fault fault_ = Fault::none;
  size_t max_fault_offset_ = 0;
  size_t fault_count_ = 0;
  bool is_recording_ = false;
  std::list<Recording> recordings_;
  std::mt19937_64 generator_{1};
};

}  // namespace tidemark
