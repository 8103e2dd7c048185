#include "etcd/managed/etcd_release.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <regex>

#include "common/subprocess.h"

namespace tidemark::etcd {
namespace {

// The first release with --unsafe-no-fsync.
constexpr Version kMinVersion{3, 4, 10};
// Each minor release may remove options. 3.8 removes --max-snapshots.
constexpr Version kFirstUnsupportedVersion{3, 8, 0};
constexpr size_t kMaxOutputSize = 300;

[[noreturn]] void throw_unusable_release(const std::string& problem) {
  throw std::runtime_error(fmt::format(
      "{}. A job on several hosts needs a membership store: put etcd {} to {}.{} in PATH on every "
      "host, or name a shared directory with --membership-directory, or the site's etcd with "
      "--etcd-endpoints",
      problem, fmt::join(kMinVersion, "."), kFirstUnsupportedVersion[0],
      kFirstUnsupportedVersion[1] - 1));
}

Version read_version(const std::filesystem::path& executable) {
  const FileDescriptor file = create_memory_file("tidemark-etcd-version", 0);
  Subprocess({.command = {executable, "--version"},
              .is_isolated = true,
              .descriptors = {{STDOUT_FILENO, file.get()}, {STDERR_FILENO, file.get()}}})
      .wait_for_status();
  std::string output(kMaxOutputSize, '\0');
  output.resize(check_system_call(::pread(file.get(), output.data(), output.size(), 0), "pread"));
  static const std::regex kPattern(R"(etcd Version: v?(\d{1,5})\.(\d{1,5})\.(\d{1,5}))");
  std::smatch match;
  if (!std::regex_search(output, match, kPattern)) {
    throw_unusable_release(fmt::format("'{} --version' printed no etcd version, but \"{}\"",
                                       executable.string(), output.substr(0, output.find('\n'))));
  }
  Version version{};
  for (size_t index = 0; index < version.size(); ++index)
    version[index] = std::stoul(match[index + 1]);
  return version;
}

}  // namespace

EtcdRelease find_etcd_release(const std::string& name) {
  const std::optional<std::filesystem::path> executable = find_executable(name);
  if (!executable) throw_unusable_release(fmt::format("cannot find the executable '{}'", name));
  const Version version = read_version(*executable);
  if (version < kMinVersion || version >= kFirstUnsupportedVersion) {
    throw_unusable_release(fmt::format("'{}' is etcd {}, which is not supported",
                                       executable->string(), fmt::join(version, ".")));
  }
  return {*executable, version};
}

}  // namespace tidemark::etcd
