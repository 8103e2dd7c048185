#include "snapshot/rollback_plan.h"

#include <fcntl.h>

#include "snapshot/journal_view.h"
#include "snapshot/planned_tree.h"
#include "snapshot/undo_heads.h"

namespace tidemark {
namespace {

namespace fs = std::filesystem;
using Decision = RollbackStep::Decision;

// The record's file is gone, so the rollback damages nothing without it.
struct InapplicableRecord : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// The record would change what is not the job's, or would miss the job's files.
struct ForeignChange : std::runtime_error {
  using std::runtime_error::runtime_error;
};

bool replaces_path(UndoAction action) {
  return action == UndoAction::remove_path || action == UndoAction::remove_tree ||
         action == UndoAction::restore_file || action == UndoAction::restore_symbolic_link;
}

bool is_identity_stable(const UndoRecord& record) { return record.parent.inode != 0; }

// Python's bytecode has no records, nor have the names that NFS and FUSE give to unlinked open
// files.
bool is_unrecorded_name(const fs::path& path) {
  const std::string name = path.filename();
  return name == "__pycache__" || path.parent_path().filename() == "__pycache__" ||
         name.starts_with(".nfs") || name.starts_with(".fuse_hidden");
}

class RollbackPlanner {
 public:
  RollbackPlanner(const UndoDirectory& journal, uint64_t barrier_count)
      : journal_(journal),
        barrier_count_(barrier_count),
        evidence_(journal, barrier_count),
        tree_(journal.list_recreated_files()) {}

  RollbackPlan create_plan(bool has_other_journals);

 private:
  void load_records();
  void report_damage(const std::string& reason);
  void require_record(UndoRecordId id);
  void check_heads();
  void collect_file_state(const UndoRecord& record);

  // These take the step with `step_index_`.
  Decision plan_record(RollbackStep& step, const UndoRecord& record);
  // Returns false if the record's directory is gone, and an earlier record explains that.
  bool check_directory(const UndoRecord& record);
  PlannedFile& require_file(RollbackStep& step, const UndoRecord& record);
  void plan_bytes(RollbackStep& step, const UndoRecord& record);
  Decision plan_removal(RollbackStep& step, const UndoRecord& record);
  Decision plan_file(RollbackStep& step, const UndoRecord& record);
  Decision plan_directory(RollbackStep& step, const UndoRecord& record);
  Decision plan_rename(RollbackStep& step, const UndoRecord& record);
  // Plans the removal of the file at the record's path, if there is one.
  void vacate_path(RollbackStep& step, const UndoRecord& record);
  // Throws unless the job has created or written `file`, which may have no bytes that prove it.
  void prove_origin(const UndoRecord& record, const PlannedFile& file) const;
  // Throws unless each byte of `range` is the job's, zero, or one that the step restores.
  void prove_range(const RollbackStep& step, const UndoRecord& record, PlannedFile& file,
                   FileRange range);
  // Throws if `file` is a directory with a name that it has not had when the job has moved it.
  void prove_names(const UndoRecord& record, PlannedFile& file);
  // Returns a name that the removed file of `record` still has, or an empty path.
  fs::path find_other_name(const UndoRecord& record);
  // Whether a remaining step replaces `path` or a directory above it.
  bool is_replaced_later(fs::path path) const;

  const UndoDirectory& journal_;
  const uint64_t barrier_count_;
  const std::string boot_id_ = read_boot_id();
  const WriteEvidence evidence_;
  PlannedTree tree_;
  RollbackPlan plan_;
  size_t step_index_ = 0;
  // The indices of the steps that reverse a rename.
  std::vector<size_t> rename_indices_;
  JobFileKeyResolver key_resolver_;
  std::set<JobFileKey> changed_files_;
  // By inode: names of files, each with the index of the first step whose call follows it.
  std::multimap<uint64_t, std::pair<std::string, size_t>> known_names_;
  bool has_names_of_barrier_ = false;
  // Those that have had gaps.
  std::set<const PlannedFile*> extended_files_;
};

void RollbackPlanner::report_damage(const std::string& reason) {
  if (plan_.unverified_reason.empty()) plan_.unverified_reason = reason;
}

void RollbackPlanner::load_records() {
  for (const UndoDirectory::Entry& entry : journal_.list_entries(".record", barrier_count_))
    plan_.steps.push_back({entry});
  for (size_t index = 0; index < plan_.steps.size(); ++index) {
    RollbackStep& step = plan_.steps[index];
    const UndoDirectory::Entry& entry = step.entry;
    const UndoDirectory::Entry* previous = index == 0 ? nullptr : &plan_.steps[index - 1].entry;
    const bool is_first = previous == nullptr || previous->barrier_count != entry.barrier_count;
    if (entry.number != (is_first ? 0 : previous->number + 1))
      report_damage(fmt::format("the record before {} is missing", entry.path.string()));
    step.decision = Decision::reject;
    try {
      step.record = UndoDirectory::read_record(entry);
    } catch (const DamagedSnapshot& error) {
      report_damage(error.what());
      continue;
    }
    UndoRecord& record = *step.record;
    step.byte_count = std::ssize(std::exchange(record.bytes, {}));
    require_record(record.previous);
    if (evidence_.is_cancelled({entry.barrier_count, entry.number + 1})) {
      step.decision = Decision::skip;
    } else if (!record.boot_id.empty() && record.boot_id != boot_id_) {
      report_damage(
          fmt::format("the program changed {} on the own disk of another host, or before a reboot",
                      record.path));
    } else {
      step.decision = Decision::apply;
      if (replaces_path(record.action)) plan_.replaced_paths.try_emplace(record.path, index);
      if (record.action == UndoAction::reverse_rename) rename_indices_.push_back(index);
      if (record.action == UndoAction::remove_path && record.identity.inode != 0) {
        known_names_.emplace(record.identity.inode, std::pair(record.path, index));
        known_names_.emplace(record.identity.inode, std::pair(record.other_path, index));
      }
      collect_file_state(record);
    }
  }
}

void RollbackPlanner::require_record(UndoRecordId id) {
  if (id == UndoRecordId{} || id.barrier_count < barrier_count_) return;
  const UndoDirectory::Entry entry = journal_.get_record_entry(id);
  if (!std::ranges::binary_search(plan_.steps, entry, {}, &RollbackStep::entry))
    report_damage(fmt::format("the undo record {} is missing", entry.path.string()));
}

void RollbackPlanner::check_heads() try {
  const bool has_mark = !journal_.find_incomplete_mark(barrier_count_).empty();
  for (const UndoHead& head : UndoHeads(journal_).read_heads()) {
    require_record(head.last_record);
    if (!has_mark &&
        (head.incomplete_end > barrier_count_ || head.unordered_end == barrier_count_ + 1)) {
      report_damage(fmt::format("the mark of a change without an undo record is missing in {}",
                                journal_.get_path().string()));
    }
  }
} catch (const DamagedSnapshot& error) {
  report_damage(error.what());
}

void RollbackPlanner::collect_file_state(const UndoRecord& record) {
  // A later record may have observed a part of the first change.
  if ((record.action != UndoAction::restore_bytes && record.checksums.empty()) ||
      !changed_files_.insert(key_resolver_.resolve_key(record.identity, record.path)).second ||
      record.checksums.empty()) {
    return;
  }
  std::string path = record.path;
  for (auto index = rename_indices_.rbegin(); index != rename_indices_.rend(); ++index) {
    const UndoRecord& rename = plan_.steps[*index].record.value();
    if (is_at_or_below(path, rename.other_path))
      path.replace(0, rename.other_path.size(), rename.path);
  }
  plan_.file_states.files[path] = {.size = record.file_size,
                                   .checksums = record.checksums,
                                   .is_host_local = !record.boot_id.empty()};
}

RollbackPlan RollbackPlanner::create_plan(bool has_other_journals) {
  plan_.file_states.boot_id = boot_id_;
  load_records();
  check_heads();
  // The job itself may then have made changes without an intent.
  const bool is_incomplete = has_other_journals || !plan_.unverified_reason.empty() ||
                             !journal_.find_incomplete_mark(barrier_count_).empty();
  for (step_index_ = plan_.steps.size(); step_index_-- != 0;) {
    RollbackStep& step = plan_.steps[step_index_];
    if (step.decision != Decision::apply) continue;
    const UndoRecord& record = step.record.value();
    try {
      step.decision = check_directory(record) ? plan_record(step, record) : Decision::skip;
    } catch (const InapplicableRecord& error) {
      // A new file may have records from a rank that has not created it, and no longer exist.
      step.decision = is_replaced_later(record.path) ? Decision::skip : Decision::reject;
      if (step.decision == Decision::reject) report_damage(error.what());
    } catch (const ForeignChange& error) {
      if (!is_incomplete) {
        throw std::runtime_error(fmt::format(
            "{}, so the files cannot be rolled back, and none was changed. Undo that change, and "
            "repeat the command. After `ln -s accepted {}/{}-0{}`, the job would instead continue "
            "unverified, without the rollback of such paths",
            error.what(), journal_.get_path().string(), barrier_count_, kIncompleteExtension));
      }
      step.decision = Decision::reject;
      report_damage(error.what());
    }
  }
  for (const PlannedFile* file : extended_files_) {
    if (!file->gaps.is_empty() && !file->names.empty() && !file->present_path.empty())
      report_damage("another program has truncated " + file->present_path.string());
  }
  return std::move(plan_);
}

bool RollbackPlanner::is_replaced_later(fs::path path) const {
  for (; path.has_relative_path(); path = path.parent_path()) {
    const auto replacement = plan_.replaced_paths.find(path);
    if (replacement != plan_.replaced_paths.end() && replacement->second < step_index_) return true;
  }
  return false;
}

bool RollbackPlanner::check_directory(const UndoRecord& record) {
  const fs::path path = fs::path(record.path).parent_path();
  PlannedFile* const directory = tree_.find_directory(path);
  if (directory != nullptr &&
      (!is_identity_stable(record) || directory->has_identity(record.parent))) {
    PlannedTree::remove_renamed_nfs_files(*directory, evidence_.get_removed_handles(),
                                          plan_.renamed_nfs_paths);
    return true;
  }
  if (is_replaced_later(path) && tree_.find_file(record.path) == nullptr) return false;
  throw ForeignChange(fmt::format("the directory {}, in which the job has changed {}, {}",
                                  path.string(), fs::path(record.path).filename().string(),
                                  directory == nullptr ? "is missing" : "is now another one"));
}

Decision RollbackPlanner::plan_record(RollbackStep& step, const UndoRecord& record) {
  switch (record.action) {
    case UndoAction::restore_bytes:
      plan_bytes(step, record);
      return Decision::apply;
    case UndoAction::restore_mode:
    case UndoAction::restore_time:
      require_file(step, record);
      return Decision::apply;
    case UndoAction::remove_path:
    case UndoAction::remove_tree:
      return plan_removal(step, record);
    case UndoAction::restore_file:
    case UndoAction::restore_symbolic_link:
      return plan_file(step, record);
    case UndoAction::restore_directory:
      return plan_directory(step, record);
    case UndoAction::reverse_rename:
      return plan_rename(step, record);
  }
  throw InapplicableRecord(step.entry.path.string() + " has an unknown action");
}

void expect_present_status(RollbackStep& step, PlannedFile& file) {
  if (!std::exchange(file.is_changed, true) && file.type == S_IFREG && !file.present_path.empty())
    step.expected_status = file.present_status;
}

PlannedFile& RollbackPlanner::require_file(RollbackStep& step, const UndoRecord& record) {
  PlannedFile* const file = tree_.find_file(record.path);
  if (file == nullptr) throw InapplicableRecord(record.path + " is missing");
  if (file->type != (record.mode & S_IFMT) ||
      (is_identity_stable(record) && !file->has_identity(record.identity))) {
    throw InapplicableRecord(record.path + " has been replaced by another file");
  }
  if (record.action != UndoAction::restore_bytes) expect_present_status(step, *file);
  return *file;
}

void RollbackPlanner::prove_origin(const UndoRecord& record, const PlannedFile& file) const {
  const auto is_own = [&](InodeIdentity identity) {
    return evidence_.has_created_file(identity, file.present_path) ||
           evidence_.has_changes(identity, file.present_path);
  };
  if (file.present_path.empty() || !is_identity_stable(record) ||
      evidence_.has_unfinished_creation(file.present_path.native()) ||
      std::ranges::any_of(tree_.list_originals(file.identities.front()), is_own)) {
    return;
  }
  throw ForeignChange("another program has created " + file.present_path.string());
}

void RollbackPlanner::prove_range(const RollbackStep& step, const UndoRecord& record,
                                  PlannedFile& file, FileRange range) {
  range.end = std::min(range.end, static_cast<int64_t>(file.present_status.stx_size));
  if (range.begin >= range.end) return;
  if (!file.written_ranges) {
    file.written_ranges = evidence_.find_written_ranges(file.present_path, file.present_status,
                                                        is_identity_stable(record));
  }
  const std::vector<FileRange> gaps = file.written_ranges->list_gaps(range);
  if (gaps.empty()) return;
  const Bytes saved = step.byte_count != 0 ? UndoDirectory::read_record(step.entry).bytes : Bytes();
  const FileDescriptor descriptor = open_job_file(file.present_path, O_RDONLY);
  for (auto [offset, end] : gaps) {
    for (; offset < end; offset += kJobFileReadSize) {
      const std::vector<std::byte> bytes = read_job_file(
          descriptor, {offset, std::min(offset + kJobFileReadSize, end)}, file.present_path);
      for (int64_t index = 0; index < std::ssize(bytes); ++index) {
        const int64_t saved_index = offset + index - record.offset;
        if (bytes[index] == std::byte{0} || (saved_index >= 0 && saved_index < std::ssize(saved) &&
                                             saved.data()[saved_index] == bytes[index])) {
          continue;
        }
        throw ForeignChange(fmt::format("another program has written to {} at or after byte {}",
                                        file.present_path.string(), offset + index));
      }
    }
  }
}

void RollbackPlanner::prove_names(const UndoRecord& record, PlannedFile& file) {
  if (file.type != S_IFDIR) return;
  // A rank records a name only once, and that step proves the file.
  const auto has_earlier_record = [&](const std::string& path) {
    const auto replacement = plan_.replaced_paths.find(path);
    return replacement != plan_.replaced_paths.end() && replacement->second < step_index_;
  };
  const fs::path foreign_path = tree_.find_unexpected_file(file, [&](const std::string& name) {
    return std::ranges::binary_search(record.name_checksums, compute_name_checksum(name)) ||
           is_unrecorded_name(name) ||
           (record.action == UndoAction::reverse_rename &&
            (has_earlier_record(record.path + name) ||
             has_earlier_record(record.other_path + name)));
  });
  if (foreign_path.empty()) return;
  throw ForeignChange(fmt::format("another program has created {}{}", foreign_path.string(),
                                  fs::is_directory(foreign_path) ? " or a file in it" : ""));
}

void RollbackPlanner::plan_bytes(RollbackStep& step, const UndoRecord& record) {
  PlannedFile& file = require_file(step, record);
  const FileRange saved_range{record.offset, record.offset + step.byte_count};
  prove_range(step, record, file, saved_range);
  prove_range(step, record, file, {record.file_size, INT64_MAX});
  expect_present_status(step, file);
  file.gaps.add_range({file.size, record.file_size});
  file.gaps.remove_range({record.file_size, INT64_MAX});
  file.gaps.remove_range(saved_range);
  file.size = record.file_size;
  if (!file.gaps.is_empty()) extended_files_.insert(&file);
}

void RollbackPlanner::vacate_path(RollbackStep& step, const UndoRecord& record) {
  PlannedFile* const file = tree_.find_file(record.path);
  if (file == nullptr) return;
  const bool is_created_by_call =
      (record.action == UndoAction::remove_tree ||
       (record.action == UndoAction::remove_path && file->link_count > 1)) &&
      record.identity.inode != 0 &&
      (!is_identity_stable(record) || file->has_identity(record.identity));
  const bool is_own_link = file->type == S_IFLNK && record.action == UndoAction::remove_path &&
                           S_ISLNK(record.mode) && file->link_target == record.other_path;
  if (file->type == S_IFREG && !is_created_by_call) {
    prove_range(step, record, *file, {0, INT64_MAX});
    prove_origin(record, *file);
  } else if (!is_created_by_call && !is_own_link &&
             (file->type == S_IFDIR || !file->present_path.empty())) {
    throw ForeignChange(fmt::format("another program has created {}{}", record.path,
                                    file->type == S_IFDIR ? " or a file in it" : ""));
  }
  prove_names(record, *file);
  expect_present_status(step, *file);
  step.removes_file = true;
  --file->link_count;
  tree_.set_entry(record.path, nullptr);
}

Decision RollbackPlanner::plan_removal(RollbackStep& step, const UndoRecord& record) {
  const PlannedFile* const file = tree_.find_file(record.path);
  if (file == nullptr) return Decision::skip;
  if (file->type != S_IFDIR || !S_ISDIR(record.mode)) {
    vacate_path(step, record);
  } else if (tree_.is_empty(*file)) {
    prove_origin(record, *file);
    tree_.set_entry(record.path, nullptr);
  } else if (const fs::path path = (file->present_path / "").lexically_normal();
             !file->present_path.empty() && path != fs::path(record.path) / "") {
    // The reversal of a rename would move that program's files.
    throw ForeignChange("another program has created a file in " + path.string());
  }
  return Decision::apply;
}

fs::path RollbackPlanner::find_other_name(const UndoRecord& record) {
  if (!std::exchange(has_names_of_barrier_, true)) {
    for (const auto& [path, state] : read_stored_states(journal_, barrier_count_))
      known_names_.emplace(state.identity.inode, std::pair(path, 0));
  }
  for (const InodeIdentity identity : tree_.list_originals(record.identity)) {
    for (auto [name, end] = known_names_.equal_range(identity.inode); name != end; ++name) {
      auto [path, first_index] = name->second;
      for (const size_t index : rename_indices_) {
        const UndoRecord& rename = plan_.steps[index].record.value();
        if (index >= first_index && index < step_index_ && is_at_or_below(path, rename.path))
          path.replace(0, rename.path.size(), rename.other_path);
      }
      if (path.starts_with('/')) tree_.find_file(path);
    }
  }
  return tree_.find_known_name(record.identity);
}

Decision RollbackPlanner::plan_file(RollbackStep& step, const UndoRecord& record) {
  const uint32_t type = record.mode & S_IFMT;
  // The call has not executed, or a later file has reused the inode and gets the saved bytes.
  if (PlannedFile* const file = tree_.find_file(record.path);
      file != nullptr && file->type == type && file->link_target == record.other_path &&
      (type == S_IFLNK || file->has_identity(record.identity))) {
    if (evidence_.has_removed_file(record.identity, record.path)) prove_origin(record, *file);
    file->identities.push_back(record.identity);
    step.keeps_file = true;
    return Decision::apply;
  }
  vacate_path(step, record);
  if (record.link_count > 1 && is_identity_stable(record))
    step.link_source = find_other_name(record);
  PlannedFile* file = step.link_source.empty() ? nullptr : tree_.find_file(step.link_source);
  if (file != nullptr && file->type == type &&
      key_resolver_.resolve_key(record.identity, step.link_source) ==
          key_resolver_.resolve_key(record.identity, record.path)) {
    ++file->link_count;
  } else {
    step.link_source.clear();
    file = &tree_.create_file(type, record.identity);
    file->link_target = record.other_path;
    // The earlier steps remove all names of a file that the job has created.
    if (record.link_count > 1 && evidence_.has_changes(record.identity, record.path) &&
        !evidence_.has_created_file(record.identity, record.path))
      report_damage(fmt::format("the program changed {}, which has another name", record.path));
  }
  tree_.set_entry(record.path, file);
  return Decision::apply;
}

Decision RollbackPlanner::plan_directory(RollbackStep& step, const UndoRecord& record) {
  PlannedFile* const file = tree_.find_file(record.path);
  if (file != nullptr && file->type == S_IFDIR) {
    // An interrupted rollback may have created it, or this one keeps it.
    for (const InodeIdentity identity : tree_.list_originals(record.identity))
      file->identities.push_back(identity);
  } else {
    vacate_path(step, record);
    tree_.set_entry(record.path, &tree_.create_file(S_IFDIR, record.identity));
  }
  return Decision::apply;
}

Decision RollbackPlanner::plan_rename(RollbackStep& step, const UndoRecord& record) {
  const PlannedFile* const source = tree_.find_file(record.path);
  PlannedFile* const target = tree_.find_file(record.other_path);
  // The rename has not begun, or is already reversed.
  if (source != nullptr &&
      (source->has_identity(record.identity) || (target == nullptr && !is_identity_stable(record))))
    return Decision::skip;
  if (target == nullptr) throw InapplicableRecord(record.other_path + " is missing");
  if (is_identity_stable(record) && !target->has_identity(record.identity)) {
    throw InapplicableRecord(fmt::format("neither {} nor {} is the file that the program renamed",
                                         record.path, record.other_path));
  }
  prove_names(record, *target);
  vacate_path(step, record);
  plan_.renamed_paths.insert(record.other_path);
  tree_.set_entry(record.other_path, nullptr);
  tree_.set_entry(record.path, target);
  return Decision::apply;
}

}  // namespace

RollbackPlan plan_rollback(const UndoDirectory& journal, uint64_t barrier_count,
                           bool has_other_journals) {
  open_trusted_file(journal.get_path());
  return RollbackPlanner(journal, barrier_count).create_plan(has_other_journals);
}

}  // namespace tidemark
