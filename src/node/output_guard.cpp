#include "node/output_guard.h"

#include <fmt/format.h>

#include "output_guard/guard_table.h"

namespace tidemark {
namespace {

// A wrapper may close inherited descriptors, and LD_PRELOAD has no escape for a path's spaces.
std::string get_descriptor_path(int descriptor) {
  return std::filesystem::canonical("/proc/self/fd") / std::to_string(descriptor);
}

// See kGuardTableVariable.
std::string get_table_locator(int table_descriptor) {
  struct stat status {};
  ::fstat(table_descriptor, &status);
  return fmt::format("{}{}", status.st_ino, get_descriptor_path(table_descriptor));
}

}  // namespace

FileDescriptor add_output_guard(SubprocessOptions& process, const ReplaySettings& replay) {
  const std::string library_path =
      get_own_executable().parent_path().parent_path() / "libexec/tidemark/output_guard.so";
  static const int kLibraryDescriptor =
      check_system_call(::open(library_path.c_str(), O_RDONLY | O_CLOEXEC), library_path.c_str());
  FileDescriptor table(
      check_system_call(::memfd_create("output-guard", MFD_CLOEXEC), "memfd_create"));
  check_system_call(::ftruncate(table.get(), GuardTable::kFileSize), "sizing the output guard");
  process.environment.push_back(
      fmt::format("{}={}", kGuardTableVariable, get_table_locator(table.get())));
  process.environment.push_back(fmt::format("{}={} {} {}", kGuardStartVariable, replay.commit_count,
                                            replay.log_size,
                                            get_descriptor_path(kLibraryDescriptor)));
  process.command.insert(process.command.begin(), get_trial_program());
  return table;
}

bool is_recreated_by_wrapper(int table_descriptor, const std::string& path) {
  GuardTable table;
  if (!table.map_file(get_table_locator(table_descriptor).c_str())) return false;
  const uint64_t flags = table.get_flags(GuardTable::get_key(path.c_str()));
  table.unmap_file();
  return (flags & (GuardTable::created | GuardTable::replaced)) != 0;
}

}  // namespace tidemark
