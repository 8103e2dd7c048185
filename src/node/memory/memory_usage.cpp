#include "node/memory/memory_usage.h"

#include <sys/stat.h>

#include <filesystem>
#include <fstream>
#include <set>

#include "common/pages.h"

namespace tidemark {
namespace {

std::filesystem::path get_process_directory(pid_t process_id) {
  return std::filesystem::path("/proc") / std::to_string(process_id);
}

// Calls visit(path) for each entry of a directory of a process, which may exit at any point.
template <class Visitor>
void for_each_entry(const std::filesystem::path& directory, Visitor&& visit) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error);
       !error && entry != std::filesystem::directory_iterator(); entry.increment(error)) {
    visit(entry->path());
  }
}

std::string read_command_line(pid_t process_id) {
  std::string text;
  std::getline(std::ifstream(get_process_directory(process_id) / "cmdline"), text);
  return text;
}

// Returns the bytes of the field `key`, which the file has in KiB.
uint64_t read_size_field(const std::filesystem::path& path, std::string_view key) {
  std::ifstream file(path);
  for (std::string word; file >> word && word != key;) continue;
  uint64_t size_kib = 0;
  file >> size_kib;
  return size_kib << 10;
}

}  // namespace

std::vector<pid_t> list_descendants(pid_t root_id) {
  std::vector<pid_t> process_ids{root_id};
  for (size_t index = 0; index < process_ids.size(); ++index) {
    for_each_entry(get_process_directory(process_ids[index]) / "task", [&](const auto& thread) {
      std::ifstream children(thread / "children");
      for (pid_t child_id = 0; children >> child_id;) process_ids.push_back(child_id);
    });
  }
  std::erase_if(process_ids, [command_line = read_command_line(root_id)](pid_t process_id) {
    return read_command_line(process_id) == command_line;
  });
  return process_ids;
}

uint64_t measure_anonymous_memory(pid_t process_id) {
  uint64_t total_pages = 0;
  uint64_t resident_pages = 0;
  uint64_t shared_pages = 0;
  std::ifstream(get_process_directory(process_id) / "statm") >> total_pages >> resident_pages >>
      shared_pages;
  return (resident_pages - shared_pages) * kPageSize;
}

uint64_t measure_page_tables(pid_t process_id) {
  return read_size_field(get_process_directory(process_id) / "status", "VmPTE:");
}

uint64_t measure_available_memory() { return read_size_field("/proc/meminfo", "MemAvailable:"); }

uint64_t measure_memory(const std::vector<pid_t>& process_ids, int excluded_descriptor) {
  uint64_t size_bytes = 0;
  std::set<ino_t> counted_files;
  if (struct stat status{}; ::fstat(excluded_descriptor, &status) == 0)
    counted_files.insert(status.st_ino);
  for (const pid_t process_id : process_ids) {
    size_bytes += measure_anonymous_memory(process_id);
    for_each_entry(get_process_directory(process_id) / "fd", [&](const auto& path) {
      std::error_code ignored;
      const std::string target = std::filesystem::read_symlink(path, ignored);
      struct stat status {};
      if (target.starts_with("/memfd:") && ::stat(path.c_str(), &status) == 0 &&
          counted_files.insert(status.st_ino).second) {
        size_bytes += status.st_blocks * S_BLKSIZE;
      }
    });
  }
  return size_bytes;
}

}  // namespace tidemark
