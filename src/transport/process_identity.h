// Lets a node ask its kernel whether a peer's process has exited, which no connection can prove.
#pragma once

#include <cstdint>

namespace tidemark::transport {

struct ProcessIdentity {
  // Identifies the kernel's boot and the PID namespace. It is 0 if /proc does not show them.
  uint64_t namespace_hash = 0;
  int64_t process_id = 0;
};

ProcessIdentity get_own_process_identity();
// Whether `process` ran in the caller's PID namespace, and all of its threads have exited. False
// while another process has its ID.
bool has_process_exited(const ProcessIdentity& process);

}  // namespace tidemark::transport
