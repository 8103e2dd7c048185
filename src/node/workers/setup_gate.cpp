#include "node/workers/setup_gate.h"

#include <elf.h>
#include <gnu/libc-version.h>
#include <unistd.h>

#include <algorithm>
#include <asio/post.hpp>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <sstream>
#include <vector>

#include "common/detached_task.h"
#include "common/files.h"

namespace tidemark {
namespace {

constexpr std::chrono::milliseconds kMarkPollInterval{2};

// Like execvp().
std::filesystem::path find_program(const std::string& program) {
  if (program.find('/') != std::string::npos) return program;
  const char* search_path = std::getenv("PATH");
  std::istringstream directories(search_path == nullptr ? "" : search_path);
  for (std::string directory; std::getline(directories, directory, ':');) {
    std::filesystem::path path = std::filesystem::path(directory) / program;
    if (::access(path.c_str(), X_OK) == 0) return path;
  }
  return {};
}

// Returns zeros beyond the end of the file.
template <class Value>
Value read_value(std::ifstream& file, uint64_t offset) {
  Value value{};
  file.seekg(static_cast<std::streamoff>(offset));
  file.read(reinterpret_cast<char*>(&value), sizeof value);
  return file ? value : Value{};
}

// Returns the names in DT_NEEDED, or nothing if `path` is no dynamic 64-bit executable.
std::vector<std::string> list_needed_libraries(const std::filesystem::path& path) {
  std::error_code error;
  if (!std::filesystem::is_regular_file(path, error)) return {};
  std::ifstream file(path, std::ios::binary);
  const auto header = read_value<Elf64_Ehdr>(file, 0);
  if (std::memcmp(header.e_ident, ELFMAG, SELFMAG) != 0 || header.e_ident[EI_CLASS] != ELFCLASS64)
    return {};
  std::vector<Elf64_Phdr> segments;
  std::vector<uint64_t> name_offsets;
  uint64_t table_address = 0;
  for (size_t index = 0; index < header.e_phnum; ++index) {
    const auto segment = read_value<Elf64_Phdr>(file, header.e_phoff + index * sizeof(Elf64_Phdr));
    if (segment.p_type == PT_LOAD) segments.push_back(segment);
    if (segment.p_type != PT_DYNAMIC) continue;
    for (uint64_t offset = 0; offset < segment.p_filesz; offset += sizeof(Elf64_Dyn)) {
      const auto entry = read_value<Elf64_Dyn>(file, segment.p_offset + offset);
      if (entry.d_tag == DT_NULL) break;
      if (entry.d_tag == DT_NEEDED) name_offsets.push_back(entry.d_un.d_val);
      if (entry.d_tag == DT_STRTAB) table_address = entry.d_un.d_ptr;
    }
  }
  std::vector<std::string> names;
  for (const Elf64_Phdr& segment : segments) {
    if (table_address - segment.p_vaddr >= segment.p_filesz) continue;
    const uint64_t table_offset = segment.p_offset + table_address - segment.p_vaddr;
    for (const uint64_t offset : name_offsets) {
      file.seekg(static_cast<std::streamoff>(table_offset + offset));
      std::getline(file, names.emplace_back(), '\0');
    }
  }
  return names;
}

}  // namespace

bool can_announce_setup_effects(const std::string& program) {
  // Before this version, libpthread takes the library's position as the first constructor.
  if (::strverscmp(::gnu_get_libc_version(), "2.34") < 0) return false;
  return std::ranges::any_of(list_needed_libraries(find_program(program)),
                             [](const auto& name) { return name.starts_with("libtidemark.so"); });
}

SetupGate::SetupGate(asio::io_context& io_context, std::function<void(Rank)> send_request,
                     std::function<void(const std::string&)> report_error)
    : io_context_(io_context),
      send_request_(std::move(send_request)),
      report_error_(std::move(report_error)) {
  if (const char* path = std::getenv(kSetupMarkVariable)) mark_path_ = path;
}

void SetupGate::announce_effect(Rank rank) {
  if (mark_path_.empty()) return send_request_(rank);
  waiting_ranks_.insert(rank);
  if (mark_task_.valid()) return;
  mark_task_ =
      start_detached_task([path = mark_path_] { publish_file(path, "", {.is_durable = true}); });
  poll_mark();
}

void SetupGate::poll_mark() {
  mark_timer_.expires_after(kMarkPollInterval);
  mark_timer_.async_wait([this](std::error_code timer_error) {
    if (timer_error) return;
    if (mark_task_.wait_for(std::chrono::seconds(0)) != std::future_status::ready)
      return poll_mark();
    try {
      mark_task_.get();
    } catch (const std::system_error& error) {
      return report_error_(std::string(kSetupMarkVariable) + ": " + error.what());
    }
    mark_path_.clear();
    while (!waiting_ranks_.empty())
      send_request_(waiting_ranks_.extract(waiting_ranks_.begin()).value());
  });
}

void SetupGate::remove_worker(Rank rank) {
  starts_.erase(rank);
  waiting_ranks_.erase(rank);
}

void SetupGate::delay_start(Rank rank, std::function<void()> start_command) {
  starts_[rank] = std::make_shared<std::function<void()>>(std::move(start_command));
  asio::post(io_context_, [this, rank, start = std::weak_ptr(starts_[rank])] {
    if (!start.expired()) announce_effect(rank);
  });
}

bool SetupGate::handle_acknowledgement(Rank rank) {
  const auto start = starts_.extract(rank);
  if (start) (*start.mapped())();
  return !start.empty();
}

}  // namespace tidemark
