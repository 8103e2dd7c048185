#include "restart/calls/local_file_table.h"

#include <algorithm>
#include <cstring>
#include <map>

#include "restart/calls/file_location.h"
#include "restart/calls/log_state.h"
#include "restart/calls/path_changes.h"
#include "restart/calls/path_lock.h"
#include "restart/system/library_heap.h"

namespace tidemark {
namespace {

using Table = std::map<std::string, LocalFile>;

constexpr size_t kMaxRemovalCount = size_t{1} << 14;
constexpr size_t kMaxEntryCount = (size_t{1} << 16) + kMaxRemovalCount;

// Never destroyed: exit handlers make system calls too.
constinit Table* local_files = nullptr;
// Since the table has dropped the entries of removed files.
constinit size_t removal_count = 0;
constinit bool has_entry_of_earlier_host = false;

template <class Function>
void access_table(Function&& function) {
  run_with_path_lock([&] {
    if (local_files == nullptr) local_files = new Table;
    function(*local_files);
  });
}

void insert_entry(Table& table, const std::string& path, const LocalFile& file) {
  if (file.state == LocalFileState::removed && ++removal_count > kMaxRemovalCount) {
    std::erase_if(table,
                  [](const auto& entry) { return entry.second.state == LocalFileState::removed; });
    removal_count = 1;
  }
  if (table.size() < kMaxEntryCount || table.contains(path)) table[path] = file;
}

void apply_hint(const CallRecord& record) {
  LocalFile file;
  std::memcpy(&file, record.get_data(), sizeof file);
  store_local_file({reinterpret_cast<const char*>(record.get_data()) + sizeof file,
                    record.data_size - sizeof file},
                   file, /*is_recorded=*/false);
}

}  // namespace

bool LocalFile::is_on_earlier_host() const { return host_id != get_host_id(); }

bool LocalFile::has_own_substitute() const { return rewriting_host_id == get_host_id(); }

bool can_access_local_files() {
  return !is_inside_library_heap() && get_real_process_id() == log_state.process_id;
}

bool has_files_on_earlier_host() { return has_entry_of_earlier_host; }

std::optional<LocalFile> find_local_file(const std::string& path) {
  std::optional<LocalFile> file;
  access_table([&](const Table& table) {
    if (const auto entry = table.find(path); entry != table.end()) file = entry->second;
  });
  return file;
}

std::vector<LocalFileEntry> list_local_files(
    const std::string& directory, const std::function<bool(const LocalFile&)>& is_selected,
    size_t max_count) {
  std::vector<LocalFileEntry> entries;
  const std::string prefix = directory == "/" ? directory : directory + '/';
  access_table([&](const Table& table) {
    for (auto entry = table.lower_bound(prefix);
         entry != table.end() && entry->first.starts_with(prefix) && entries.size() < max_count;
         ++entry) {
      if (is_selected(entry->second)) entries.emplace_back(*entry);
    }
  });
  return entries;
}

void store_local_file(const std::string& path, const LocalFile& file, bool is_recorded) {
  // Python validates its cached bytecode, and compiles a module again if that is absent.
  if (path.empty() || path.find("/__pycache__/") != std::string::npos) return;
  access_table([&](Table& table) { insert_entry(table, path, file); });
  if (!is_recorded) return;
  const std::array segments{iovec{const_cast<LocalFile*>(&file), sizeof file},
                            iovec{const_cast<char*>(path.data()), path.size()}};
  append_record({.number = kLocalOutputNumber,
                 .kind = CallRecordKind::hint,
                 .data_size = sizeof file + path.size()},
                segments);
}

void move_local_files(const std::string& source, const std::string& target) {
  const std::optional<LocalFile> source_file = find_local_file(source);
  if (source == target) return;
  if (!source_file || source_file->state == LocalFileState::removed) {
    return access_table([&](Table& table) { table.erase(target); });
  }
  std::vector<LocalFileEntry> entries = list_local_files(
      source, [](const LocalFile& file) { return file.state != LocalFileState::removed; });
  entries.emplace_back(source, *source_file);
  LocalFile removed_file{.state = LocalFileState::removed,
                         .removal_time_ns = source_file->removal_time_ns};
  access_table([&](Table& table) {
    for (auto& [path, file] : entries) {
      removed_file.host_id = file.host_id;
      insert_entry(table, path, removed_file);
      file.state = LocalFileState::changed;
      file.is_existence_assumed = false;
      if (!target.empty()) insert_entry(table, target + path.substr(source.size()), file);
    }
  });
}

void restore_local_file_table() {
  const std::vector<PathChange> removals = list_finished_removals();
  auto removal = removals.begin();
  for (const CallRecord* record : log_state.reader.list_hints(kLocalOutputNumber)) {
    for (; removal != removals.end() && removal->record < record; ++removal) {
      move_local_files(removal->source, removal->target);
    }
    apply_hint(*record);
  }
  for (; removal != removals.end(); ++removal) move_local_files(removal->source, removal->target);
  has_entry_of_earlier_host = !list_local_files("/", &LocalFile::is_on_earlier_host, 1).empty();
}

}  // namespace tidemark
