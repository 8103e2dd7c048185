#include "snapshot/local_journal.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <bit>

#include "common/files.h"
#include "snapshot/directory.h"
#include "snapshot/undo_heads.h"

namespace tidemark {
namespace {

namespace fs = std::filesystem;

std::map<uint64_t, std::string> read_marks(const UndoDirectory& journal, const char* extension,
                                           uint64_t barrier_count) {
  std::map<uint64_t, std::string> marks;
  for (const auto& entry : journal.list_entries(extension, barrier_count))
    marks.emplace(entry.number, fs::read_symlink(entry.path));
  return marks;
}

// Omits a record that a crash has truncated, because its node has not entered that epoch.
std::vector<EpochRecord> read_epoch_records(const UndoDirectory& journal) {
  std::vector<EpochRecord> records;
  for (const auto& entry : journal.list_entries(kEpochExtension, 0)) {
    try {
      records.push_back(UndoDirectory::read_value<EpochRecord>(entry.path));
    } catch (const DamagedSnapshot&) {
      continue;
    }
  }
  return records;
}

}  // namespace

uint64_t read_disk_id(const UndoDirectory& journal) {
  const fs::path path = journal.get_path() / "id";
  if (!fs::exists(path) || !fs::exists(journal.get_path() / kUndoHeadsName)) {
    journal.create_directory();
    UndoHeads(journal).create_file();
    publish_file(path, fmt::format("{:016x}", generate_file_name(0, {}).id),
                 {.can_replace = false, .is_durable = true});
  }
  const FileDescriptor file = open_trusted_file(path);
  std::array<std::byte, 16> text{};
  File(file, path).read_bytes(0, text);
  struct stat status {};
  check_system_call(::fstat(file.get(), &status), path);
  struct stat heads_status {};
  check_system_call(::stat((journal.get_path() / kUndoHeadsName).c_str(), &heads_status), path);
  const uint64_t seed = status.st_ino ^ std::rotl(uint64_t{heads_status.st_ino}, 32);
  return compute_checksum(text.data(), text.size(), seed) | 1;
}

DiskSurvey survey_disk(const UndoDirectory& journal, const DiskQuery& query) {
  const fs::path& snapshot_directory = journal.get_snapshot_directory();
  DiskSurvey survey{.disk_id = read_disk_id(journal)};
  const fs::path manifest_path = snapshot_directory / query.manifest_name;
  if (fs::exists(manifest_path)) open_trusted_file(manifest_path);
  const ImageSet images = decode_image_set(query.image_set);
  for (const RankImage& image : images.images) {
    if (image.disk_id == survey.disk_id && !fs::exists(journal.get_path() / image.states_name)) {
      survey.journal_damage =
          fmt::format("the undo journal {} of rank {} does not lead to barrier {}",
                      journal.get_path().string(), to_index(image.rank), query.barrier_count);
    }
  }
  for (const ImageFileDescription& file : images.list_files()) {
    if (!fs::exists(snapshot_directory / file.file_name)) continue;
    try {
      open_image_file(snapshot_directory, file);
      survey.intact_images.insert(file.file_name);
    } catch (const DamagedSnapshot& error) {
      survey.damage[file.file_name] = error.what();
    }
  }
  survey.shared_marks = read_marks(journal, kRemoteExtension, query.barrier_count);
  survey.own_marks = read_marks(journal, kOwnExtension, query.barrier_count);
  survey.epoch_records = read_epoch_records(journal);
  return survey;
}

void store_mark(const UndoDirectory& journal, const MarkRequest& mark) {
  const fs::path& directory = journal.get_path();
  journal.create_directory();
  const fs::path path = directory / fmt::format("{}-{}{}", mark.barrier_count, mark.disk_id,
                                                mark.is_shared ? kRemoteExtension : kOwnExtension);
  if (::symlink(mark.reason.c_str(), path.c_str()) != 0 && errno != EEXIST)
    check_system_call(-1, path);
  sync_directory(directory);
}

void remove_marks(const UndoDirectory& journal, const MarkRemoval& removal) {
  for (const char* extension : {kRemoteExtension, kOwnExtension}) {
    for (const auto& entry : journal.list_entries(extension, removal.barrier_count))
      fs::remove(entry.path);
  }
}

std::string find_missing_journal(const ImageSet& images, const std::vector<DiskSurvey>& surveys) {
  std::set<uint64_t> present_disks;
  std::map<uint64_t, std::string> marks;
  std::map<uint64_t, std::string> all_marks;
  for (const DiskSurvey& survey : surveys) {
    present_disks.insert(survey.disk_id);
    marks.insert(survey.shared_marks.begin(), survey.shared_marks.end());
    all_marks.insert(survey.own_marks.begin(), survey.own_marks.end());
  }
  std::set<uint64_t> disks;
  for (const RankImage& image : images.images) disks.insert(image.disk_id);
  const auto absent_count =
      std::ranges::count_if(disks, [&](uint64_t id) { return !present_disks.contains(id); });
  // Each mark is on two disks at least.
  if (absent_count > 1) {
    return fmt::format("{} of its {} disks are absent, with their undo journals", absent_count,
                       disks.size());
  }
  const auto termination = marks.extract(kAnyDiskId);
  if (absent_count != 0 && !termination.empty())
    return fmt::format("{}, and the undo journal of one disk is absent", termination.mapped());
  all_marks.insert(marks.begin(), marks.end());
  for (const auto& [disk_id, reason] : all_marks) {
    if (!present_disks.contains(disk_id))
      return fmt::format("{}, and the disk with its undo journal is absent", reason);
  }
  if (marks.size() <= 1) return {};
  return fmt::format(
      "{}, and the undo journals of {} hosts have no common order without a shared "
      "--snapshot-directory",
      marks.begin()->second, marks.size());
}

std::string find_missing_marks(const std::vector<DiskSurvey>& surveys, uint64_t barrier_count,
                               uint64_t own_job_id) {
  std::vector<EpochRecord> records;
  for (const DiskSurvey& survey : surveys) {
    std::ranges::copy_if(survey.epoch_records, std::back_inserter(records),
                         [&](const EpochRecord& record) { return record.job_id != own_job_id; });
  }
  if (have_all_marks(records, barrier_count)) return {};
  return "the job may have continued on other hosts, whose undo journals are absent";
}

}  // namespace tidemark
