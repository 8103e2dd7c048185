#include "transport/process_identity.h"

#include <fmt/format.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <string>

namespace tidemark::transport {
namespace {

uint64_t compute_namespace_hash() {
  std::string boot_id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
  std::error_code error;
  const std::string name = std::filesystem::read_symlink("/proc/self/ns/pid", error);
  // The /proc of another PID namespace lists other processes under the same IDs.
  const bool is_own_proc =
      std::filesystem::read_symlink("/proc/self", error) == std::to_string(::getpid());
  if (boot_id.empty() || name.empty() || !is_own_proc) return 0;
  return std::hash<std::string>{}(boot_id + name);
}

uint64_t get_namespace_hash() {
  static const uint64_t hash = compute_namespace_hash();
  return hash;
}

// The initial thread is also a zombie while other threads outlive it.
bool is_zombie(pid_t process_id) {
  std::ifstream status(fmt::format("/proc/{}/status", process_id));
  bool is_initial_thread_zombie = false;
  for (std::string line; std::getline(status, line);) {
    is_initial_thread_zombie |= line.starts_with("State:\tZ");
    if (line == "Threads:\t1") return is_initial_thread_zombie;
  }
  return false;
}

}  // namespace

ProcessIdentity get_own_process_identity() { return {get_namespace_hash(), ::getpid()}; }

bool has_process_exited(const ProcessIdentity& process) {
  if (process.namespace_hash == 0 || process.namespace_hash != get_namespace_hash()) return false;
  const auto process_id = static_cast<pid_t>(process.process_id);
  return process_id > 0 &&
         ((::kill(process_id, 0) != 0 && errno == ESRCH) || is_zombie(process_id));
}

}  // namespace tidemark::transport
