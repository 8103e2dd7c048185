#include "snapshot/undo_directory.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <cinttypes>
#include <fstream>

#include "common/files.h"
#include "snapshot/directory.h"
#include "snapshot/undo_heads.h"

namespace tidemark {
namespace {

namespace fs = std::filesystem;

constexpr const char* kFinishedMarkName = "finished";

// Returns zeros if the file is missing.
InodeIdentity read_identity(const fs::path& path) {
  struct statx status {};
  if (::statx(AT_FDCWD, path.c_str(), AT_SYMLINK_NOFOLLOW, STATX_INO | STATX_BTIME, &status) != 0 &&
      errno != ENOENT) {
    check_system_call(-1, path);
  }
  return get_inode_identity(status);
}

// A backup that is restored into the journal keeps the unchanged files, but replaces the heads if
// the job has continued since.
InodeIdentity identify_journal(const fs::path& journal_path, const SnapshotProcesses& processes) {
  const InodeIdentity generation = read_identity(journal_path / processes.journal_file_name);
  const InodeIdentity heads = read_identity(journal_path / kUndoHeadsName);
  return {heads.inode ^ std::rotl(generation.inode, 32), heads.birth_time_ns};
}

}  // namespace

std::string read_boot_id() {
  std::string boot_id;
  std::getline(std::ifstream(kBootIdPath), boot_id);
  return boot_id;
}

void UndoDirectory::create_directory() const {
  create_snapshot_directory(snapshot_directory_);
  for (const fs::path& path : {path_.parent_path(), path_}) {
    create_private_directory(path);
    // A worker may have created it, without a sync.
    sync_directory(path.parent_path());
  }
}

std::vector<UndoDirectory::Entry> UndoDirectory::list_entries(std::string_view extension,
                                                              uint64_t first_barrier_count) const {
  std::vector<Entry> entries;
  if (!fs::exists(path_)) return entries;
  revalidate_directory(path_);
  for (const fs::directory_entry& file : fs::directory_iterator(path_)) {
    Entry entry{.path = file.path()};
    // NOLINTNEXTLINE(cert-err34-c): only this user writes the journal.
    if (std::sscanf(entry.path.filename().c_str(), "%" SCNu64 "-%" SCNu64, &entry.barrier_count,
                    &entry.number) == 2 &&
        entry.barrier_count >= first_barrier_count && entry.path.native().ends_with(extension)) {
      entries.push_back(std::move(entry));
    }
  }
  std::ranges::sort(entries);
  return entries;
}

UndoDirectory::Entry UndoDirectory::get_record_entry(UndoRecordId id) const {
  const uint64_t number = id.number_plus_one - 1;
  return {id.barrier_count, number, path_ / fmt::format("{}-{}.record", id.barrier_count, number)};
}

Bytes UndoDirectory::read_encoding(const fs::path& path) {
  const File file(open_trusted_file(path), path);
  uint64_t checksum = 0;
  file.read_bytes(0, std::as_writable_bytes(std::span(&checksum, 1)));
  Bytes encoding = Bytes::create(file.get_size() - sizeof checksum,
                                 [&](auto target) { file.read_bytes(sizeof checksum, target); });
  if (compute_record_checksum(encoding) != checksum)
    throw DamagedSnapshot(path.string() + " does not match its checksum");
  return encoding;
}

UndoRecord UndoDirectory::read_record(const Entry& entry) {
  auto record = read_value<UndoRecord>(entry.path);
  if (record.zero_count != 0) {
    record.bytes = Bytes::create(std::exchange(record.zero_count, 0),
                                 [](auto target) { std::ranges::fill(target, std::byte{0}); });
  }
  return record;
}

fs::path UndoDirectory::generate_path(uint64_t barrier_count, std::string_view extension) const {
  return path_ / fmt::format("{}-{}{}", barrier_count,
                             generate_file_name(barrier_count, SnapshotFileKind::temporary).id,
                             extension);
}

std::string UndoDirectory::add_entry(uint64_t barrier_count, std::string_view extension,
                                     const Bytes& encoding) const {
  create_directory();
  const fs::path path = generate_path(barrier_count, extension);
  const File file(path, O_WRONLY | O_CREAT | O_EXCL);
  const uint64_t checksum = compute_record_checksum(encoding);
  file.append_bytes(std::as_bytes(std::span(&checksum, 1)));
  file.append_bytes(encoding.get_view());
  file.sync_to_disk();
  sync_directory(path_);
  return path.filename();
}

void UndoDirectory::add_generation(uint64_t barrier_count, const Bytes& file_states,
                                   SnapshotProcesses& processes) const {
  create_directory();
  UndoHeads(*this).create_file();
  processes.journal_file_name = add_entry(barrier_count, kGenerationExtension, file_states);
  const InodeIdentity identity = identify_journal(path_, processes);
  processes.journal_inode = identity.inode;
  processes.journal_birth_time_ns = identity.birth_time_ns;
}

bool UndoDirectory::has_generation(const SnapshotProcesses& processes) const {
  return processes.has_images() && read_identity(path_ / processes.journal_file_name).inode != 0;
}

bool UndoDirectory::is_original(const SnapshotProcesses& processes) const {
  const InodeIdentity identity = identify_journal(path_, processes);
  // Not every client of a shared file system reports birth times.
  return identity.inode == processes.journal_inode &&
         (identity.birth_time_ns == processes.journal_birth_time_ns ||
          identity.birth_time_ns == 0 || processes.journal_birth_time_ns == 0);
}

void UndoDirectory::remove_later_generations(uint64_t barrier_count,
                                             const SnapshotProcesses& processes) const {
  for (const Entry& entry : list_entries(kGenerationExtension, barrier_count)) {
    if (entry.path.filename() != processes.journal_file_name) fs::remove(entry.path);
  }
  for (const Entry& entry : list_entries(kStatesExtension, barrier_count + 1))
    fs::remove(entry.path);
  sync_directory(path_);
}

void UndoDirectory::remove_unused_entries(uint64_t barrier_count) const {
  if (!fs::exists(path_)) return;
  const std::vector<SnapshotFileName> manifests = list_manifests(snapshot_directory_);
  uint64_t first_barrier_count = barrier_count;
  // Only the coordinator's journal has the first kind.
  std::vector<Entry> entries = list_entries(kGenerationExtension, 0);
  std::ranges::copy(list_entries(kStatesExtension, 0), std::back_inserter(entries));
  for (const Entry& entry : entries) {
    if (entry.barrier_count >= barrier_count) continue;
    if (std::ranges::count(manifests, entry.barrier_count, &SnapshotFileName::barrier_count) == 0) {
      fs::remove(entry.path);
    } else {
      first_barrier_count = std::min(first_barrier_count, entry.barrier_count);
    }
  }
  sync_directory(path_);
  for (const Entry& entry : list_entries("", 0)) {
    if (entry.barrier_count < first_barrier_count) fs::remove(entry.path);
  }
  remove_created_marks(barrier_count);
}

void UndoDirectory::remove_created_marks(uint64_t end_barrier_count) const {
  const fs::path directory = path_ / kCreatedMarksName;
  if (!fs::exists(directory)) return;
  revalidate_directory(directory);
  for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
    // The ranks and other nodes remove them too.
    std::error_code ignored_error;
    const fs::path target = fs::read_symlink(entry, ignored_error);
    if (std::strtoull(target.c_str(), nullptr, 10) < end_barrier_count)
      fs::remove(entry, ignored_error);
  }
  sync_directory(directory);
}

bool UndoDirectory::has_kept_marks() const {
  const fs::directory_iterator entries(path_);
  return std::any_of(begin(entries), end(entries), [](const fs::directory_entry& entry) {
    return entry.path().filename().native().starts_with(kKeptMarkPrefix);
  });
}

void UndoDirectory::remove_other_journals(const std::set<uint64_t>& kept_lineage_ids) const {
  // A job of another lineage may still add entries, and other nodes remove them too.
  std::error_code ignored_error;
  for (const fs::directory_entry& entry :
       fs::directory_iterator(path_.parent_path(), ignored_error)) {
    const std::string name = entry.path().filename();
    const uint64_t lineage_id = std::strtoull(name.c_str(), nullptr, 16);
    if (name == format_journal_name(lineage_id) && entry.path() != path_ &&
        !kept_lineage_ids.contains(lineage_id)) {
      fs::remove_all(entry.path(), ignored_error);
    }
  }
}

void UndoDirectory::mark_finished() const {
  if (!fs::exists(path_)) return;
  const File mark(path_ / kFinishedMarkName, O_WRONLY | O_CREAT);
  sync_directory(path_);
}

void UndoDirectory::check_unfinished() const {
  revalidate_directory(path_);
  const fs::path mark_path = path_ / kFinishedMarkName;
  if (!fs::exists(mark_path)) return;
  throw std::runtime_error(fmt::format(
      "the job of {} has finished, and a resume would roll its results back; to repeat its last "
      "steps, remove {}",
      snapshot_directory_.string(), mark_path.string()));
}

void UndoDirectory::remove_finished_mark() const { fs::remove(path_ / kFinishedMarkName); }

void UndoDirectory::add_recreated_file(uint64_t barrier_count, const RecreatedFile& file) const {
  create_directory();
  const File entry(path_ / format_recreated_file(barrier_count, file), O_WRONLY | O_CREAT);
  sync_directory(path_);
}

std::vector<RecreatedFile> UndoDirectory::list_recreated_files() const {
  std::vector<RecreatedFile> files;
  for (const Entry& entry : list_entries(".recreated", 0)) {
    if (const auto file = parse_recreated_file(entry.path.filename().c_str()))
      files.push_back(*file);
  }
  return files;
}

void UndoDirectory::add_mark(uint64_t barrier_count, std::string_view extension,
                             const std::string& reason) const {
  fs::create_symlink(reason.substr(0, PATH_MAX / 4), generate_path(barrier_count, extension));
  sync_directory(path_);
}

void UndoDirectory::mark_incomplete(uint64_t barrier_count, const std::string& reason) const {
  add_mark(barrier_count, kIncompleteExtension, reason);
}

void UndoDirectory::mark_changed_file(uint64_t barrier_count, const std::string& reason) const {
  add_mark(barrier_count, kChangedExtension, reason);
}

std::string UndoDirectory::find_incomplete_mark(uint64_t first_barrier_count) const {
  std::vector<Entry> entries = list_entries(kUnorderedExtension, first_barrier_count);
  if (entries.empty() || entries.front().barrier_count != first_barrier_count)
    entries = list_entries(kIncompleteExtension, first_barrier_count);
  if (entries.empty()) return {};
  return fs::is_symlink(entries.front().path) ? fs::read_symlink(entries.front().path)
                                              : "an undo record could not be written";
}

std::string UndoDirectory::find_unverified_mark(uint64_t first_barrier_count) const {
  std::string reason = find_incomplete_mark(first_barrier_count);
  if (!reason.empty()) return reason;
  const std::vector<Entry> entries = list_entries(kChangedExtension, first_barrier_count);
  return entries.empty() ? "" : fs::read_symlink(entries.front().path);
}

}  // namespace tidemark
