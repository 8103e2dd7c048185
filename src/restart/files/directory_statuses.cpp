#include "restart/files/directory_statuses.h"

#include <array>
#include <cstring>
#include <iterator>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "restart/descriptors/file_location.h"
#include "restart/descriptors/status_calls.h"
#include "restart/files/directory_listings.h"
#include "restart/log/log_state.h"
#include "restart/log/path_lock.h"
#include "restart/log/write_run.h"
#include "restart/system/library_heap.h"

namespace tidemark {
namespace {

// Between two outputs.
constexpr size_t kMaxPendingCount = size_t{1} << 16;

// get_output_count(), and the number of status calls for one path since that output.
using CallIndex = std::array<int64_t, 2>;

// The result of the calls from `first_index` on. The data of a record is this and the path.
struct StatusVersion {
  CallIndex first_index{};
  struct stat status {};
};

struct ExaminedDirectory {
  CallIndex next_index{};
  // Of the last version that is pending or logged.
  std::optional<struct stat> status;
};

struct StatusTables {
  std::map<std::string, ExaminedDirectory> directories;
  std::vector<std::pair<std::string, StatusVersion>> pending_versions;
  std::map<std::string, std::map<CallIndex, struct stat>> loaded_versions;
};

// Never destroyed: exit handlers make system calls too.
constinit StatusTables* status_tables = nullptr;

template <class Function>
void access_tables(Function&& function) {
  run_with_path_lock([&] {
    if (status_tables == nullptr) status_tables = new StatusTables;
    function(*status_tables);
  });
}

bool is_same_status(const struct stat& first, const struct stat& second) {
  return get_change_time_ns(first) == get_change_time_ns(second) &&
         get_modification_time_ns(first) == get_modification_time_ns(second) &&
         first.st_mode == second.st_mode && first.st_nlink == second.st_nlink &&
         first.st_size == second.st_size;
}

CallIndex& update_call_index(ExaminedDirectory& directory) {
  const int64_t output_count = get_output_count();
  if (directory.next_index[0] != output_count) directory.next_index = {output_count, 0};
  return directory.next_index;
}

void add_version(StatusTables& tables, const std::string& path, const StatusVersion& version) {
  std::optional<struct stat>& status = tables.directories[path].status;
  if (status && is_same_status(*status, version.status)) return;
  status = version.status;
  tables.pending_versions.emplace_back(path, version);
}

// Returns the first version for a call that precedes it. No version shows the last output's effect.
const struct stat* find_loaded_status(const StatusTables& tables, const std::string& path,
                                      const CallIndex& index) {
  const auto entry = tables.loaded_versions.find(path);
  if (entry == tables.loaded_versions.end() || !log_state.reader.has_remaining_output()) {
    return nullptr;
  }
  const auto next_version = entry->second.upper_bound(index);
  return &(next_version == entry->second.begin() ? next_version : std::prev(next_version))->second;
}

}  // namespace

bool track_directory_status(const Call& call, const char* path) {
  if (is_inside_library_heap() || get_real_process_id() != log_state.process_id) return false;
  bool is_saved = true;
  access_tables([&](StatusTables& tables) {
    CallIndex& index = update_call_index(tables.directories[path]);
    if (const struct stat* const status = find_loaded_status(tables, path, index)) {
      write_call_status(call, *status, /*keeps_identity=*/true);
    } else if (tables.pending_versions.size() < kMaxPendingCount) {
      add_version(tables, path, {index, read_call_status(call)});
    } else {
      is_saved = false;
    }
    ++index[1];
  });
  return is_saved;
}

void log_directory_statuses() {
  std::vector<std::pair<std::string, StatusVersion>> versions;
  access_tables([&](StatusTables& tables) {
    // A replay's thread may make its call later than the failed process's thread did.
    for (auto& [path, directory] : tables.directories) {
      StatusVersion version{.first_index = update_call_index(directory)};
      if (call_kernel(SYS_stat, path.c_str(), &version.status) == 0) {
        add_version(tables, path, version);
      }
    }
    versions.swap(tables.pending_versions);
  });
  for (auto& [path, version] : versions) {
    // The output must wait for this record.
    write_run.end_run();
    const std::array segments{iovec{&version, sizeof version}, iovec{path.data(), path.size()}};
    append_record({.number = kDirectoryStatusNumber,
                   .kind = CallRecordKind::hint,
                   .data_size = sizeof version + path.size()},
                  segments);
  }
}

void clear_directory_statuses() {
  access_tables([](StatusTables& tables) { tables = {}; });
}

void load_directory_statuses() {
  access_tables([](StatusTables& tables) {
    for (const CallRecord* record : log_state.reader.list_hints(kDirectoryStatusNumber)) {
      StatusVersion version;
      std::memcpy(&version, record->get_data(), sizeof version);
      const std::string path(reinterpret_cast<const char*>(record->get_data()) + sizeof version,
                             record->data_size - sizeof version);
      tables.loaded_versions[path][version.first_index] = version.status;
    }
  });
}

}  // namespace tidemark
