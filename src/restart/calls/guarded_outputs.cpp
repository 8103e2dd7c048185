#include "restart/calls/guarded_outputs.h"

#include <algorithm>
#include <chrono>
#include <map>
#include <utility>

#include "output_guard/guard_table.h"
#include "restart/calls/descriptor_table.h"
#include "restart/calls/file_location.h"
#include "restart/calls/output_sizes.h"
#include "restart/calls/path_changes.h"
#include "restart/system/proc_files.h"

namespace tidemark {
namespace {

// Never destroyed, because images keep them.
constinit const std::string* guard_locator = nullptr;
// The value says whether all inherited descriptors of the file have O_APPEND.
constinit std::map<std::string, bool>* inherited_paths = nullptr;
constinit std::chrono::nanoseconds first_start_time{};

void add_file_system(GuardTable& table, const char* path) {
  struct stat status {};
  if (call_kernel(SYS_stat, path, &status) != 0) return;
  table.update_flags(GuardTable::get_device_key(status.st_dev), GuardTable::output);
}

void add_output(GuardTable& table, std::string path) {
  if (call_kernel(SYS_access, path.c_str(), F_OK) != 0) return;
  add_file_system(table, path.c_str());
  if (!inherited_paths->contains(path) || inherited_paths->at(path)) {
    table.update_flags(GuardTable::get_key(path.c_str()), GuardTable::output);
  }
  while (path.starts_with('/')) {
    path.resize(path.rfind('/'));
    table.update_flags(GuardTable::get_key(path.c_str()), GuardTable::output_directory);
  }
}

// The result has the bytes before `end_offset`, or before the end of a shorter file.
OutputSample read_output_sample(const std::string& path, int64_t end_offset = INT64_MAX) {
  struct stat status {};
  if (call_kernel(SYS_stat, path.c_str(), &status) != 0 || !S_ISREG(status.st_mode)) return {};
  const RawFile file(path.c_str());
  // The open has revalidated the cached attributes of a network file system.
  if (call_kernel(SYS_fstat, file.get(), &status) != 0) return {};
  OutputSample sample{GuardTable::get_key(path.c_str()), status.st_ino, status.st_size};
  end_offset = std::min(end_offset, sample.size);
  const int64_t size = std::min<int64_t>(end_offset, std::ssize(sample.last_bytes));
  const long result =
      call_kernel(SYS_pread64, file.get(), sample.last_bytes.data(), size, end_offset - size);
  return result == size ? sample : OutputSample{};
}

// Other ranks may extend a shared file, fill its holes, and overwrite their parts of it.
bool is_rewritten(const std::string& path, const OutputSample& previous) {
  const OutputSample present = read_output_sample(path, previous.size);
  const auto is_kept = [](char previous_byte, char present_byte) {
    return previous_byte == 0 || previous_byte == present_byte;
  };
  return present.key != 0 && (present.inode != previous.inode || present.size > previous.size) &&
         !std::ranges::equal(previous.last_bytes, present.last_bytes, is_kept);
}

bool has_guard() { return guard_locator != nullptr && !guard_locator->empty(); }

}  // namespace

void note_inherited_files() {
  first_start_time = std::chrono::system_clock::now().time_since_epoch();
  inherited_paths = new std::map<std::string, bool>;
  for (const int descriptor : list_application_descriptors()) {
    if (call_kernel(SYS_fcntl, descriptor, F_GETFD) == 0) {
      inherited_paths->emplace(read_descriptor_path(descriptor), true).first->second &=
          (call_kernel(SYS_fcntl, descriptor, F_GETFL) & O_APPEND) != 0;
    }
  }
}

void activate_output_guard(const std::string& locator, std::span<const std::byte> committed_records,
                           std::span<const std::byte> tail_records) {
  GuardTable table;
  if (!table.map_file(locator.c_str())) return;
  log_state.reader.load_records(committed_records, tail_records);
  prepare_file_search({});
  size_t sample_count = 0;
  for (const std::string& path : list_output_paths(list_path_changes())) {
    add_output(table, path);
    if (sample_count < GuardTable::kMaxSampleCount)
      table.get_samples()[sample_count++] = read_output_sample(path);
  }
  // Other ranks may write there although this one does not.
  if (!log_state.options.has_other_hosts ||
      !is_on_host_local_file_system(static_cast<int>(RawFile(".").get()))) {
    add_file_system(table, ".");
  }
  for (const auto& [path, is_appended] : *inherited_paths) {
    table.update_flags(GuardTable::get_key(path.c_str()), GuardTable::inherited);
  }
  table.set_start_time(first_start_time.count());
  table.set_active(true);
}

void set_guard_locator(const std::string& locator) {
  delete std::exchange(guard_locator, new std::string(locator));
}

void check_substitutes_closed() {
  if (!has_guard()) return;
  const FixedMessage target("/memfd:{} (deleted)", *guard_locator);
  for_each_open_link(target.get_text(), [](int process_id, const FixedMessage&) {
    fail_replay(FixedMessage(
        "process {} of its wrapper tries to replace a file of the program, and keeps it open",
        process_id));
  });
}

std::set<std::string> list_destroyed_outputs(const std::set<std::string>& paths) {
  std::set<std::string> destroyed_paths;
  GuardTable table;
  if (!has_guard() || !table.map_file(guard_locator->c_str())) return destroyed_paths;
  if (table.has_unguarded_program()) {
    const std::span<OutputSample> samples = table.get_samples();
    for (const std::string& path : paths) {
      const uint64_t key = GuardTable::get_key(path.c_str());
      if ((table.get_flags(key) & GuardTable::output) == 0) continue;
      const auto sample = std::ranges::find(samples, key, &OutputSample::key);
      if (call_kernel(SYS_access, path.c_str(), F_OK) == -ENOENT ||
          (sample != samples.end() && is_rewritten(path, *sample))) {
        destroyed_paths.insert(path);
      }
    }
  }
  table.unmap_file();
  return destroyed_paths;
}

void erase_guarded_outputs(std::set<std::string>& paths) {
  GuardTable table;
  if (!has_guard() || !table.map_file(guard_locator->c_str())) return;
  if (!table.has_unguarded_program()) {
    std::erase_if(paths, [&](const std::string& path) {
      const uint64_t flags = table.get_flags(GuardTable::get_key(path.c_str()));
      return (flags & (GuardTable::output | GuardTable::written)) == GuardTable::output;
    });
  }
  table.unmap_file();
}

}  // namespace tidemark
