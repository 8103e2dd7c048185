#include "node/output_guard.h"

#include <fmt/format.h>

#include "output_guard/guard_table.h"

namespace tidemark {

FileDescriptor add_output_guard(SubprocessOptions& process, const ReplaySettings& replay) {
  const std::string library_path =
      get_own_executable().parent_path().parent_path() / "libexec/tidemark/output_guard.so";
  static const int kLibraryDescriptor =
      check_system_call(::open(library_path.c_str(), O_RDONLY | O_CLOEXEC), library_path.c_str());
  FileDescriptor table(
      check_system_call(::memfd_create("output-guard", MFD_CLOEXEC), "memfd_create"));
  check_system_call(::ftruncate(table.get(), GuardTable::kFileSize), "sizing the output guard");
  struct stat status {};
  ::fstat(table.get(), &status);
  // A wrapper may close inherited descriptors, and LD_PRELOAD has no escape for a path's spaces.
  const std::string directory = std::filesystem::canonical("/proc/self/fd");
  process.environment.push_back(
      fmt::format("{}={}{}/{}", kGuardTableVariable, status.st_ino, directory, table.get()));
  process.environment.push_back(fmt::format("{}={} {} {}/{}", kGuardStartVariable,
                                            replay.commit_count, replay.log_size, directory,
                                            kLibraryDescriptor));
  process.command.insert(process.command.begin(), get_trial_program());
  return table;
}

}  // namespace tidemark
