// The etcd executable that the nodes run.
#pragma once

#include <array>
#include <filesystem>
#include <string>

namespace tidemark::etcd {

// Major, minor and patch version.
using Version = std::array<unsigned, 3>;

struct EtcdRelease {
  std::filesystem::path executable;
  Version version{};
};

// `name` is a path, or is searched in PATH. Runs the executable. Throws std::exception, with advice
// for the user, if it is missing or its version is not supported.
EtcdRelease find_etcd_release(const std::string& name = "etcd");

}  // namespace tidemark::etcd
