#include "snapshot/journal_view.h"

#include <algorithm>

#include "common/files.h"
#include "snapshot/undo_heads.h"

namespace tidemark {
namespace {

bool changes_name(const UndoRecord& record) {
  return record.action == UndoAction::restore_directory ? record.is_empty
                                                        : record.action >= UndoAction::remove_path;
}

}  // namespace

bool is_at_or_below(std::string_view path, std::string_view ancestor) {
  return path.starts_with(ancestor) &&
         (path.size() == ancestor.size() || path[ancestor.size()] == '/');
}

void JournalView::load_records() {
  // A head precedes the change, so a record that no head leads to yet has no effect.
  revalidate_directory(journal_.get_path());
  const bool has_heads = std::filesystem::exists(journal_.get_path() / kUndoHeadsName);
  std::vector<UndoHead> heads =
      has_heads ? UndoHeads(journal_).read_heads() : std::vector<UndoHead>();
  if (!loaded_heads_) {
    for (const UndoDirectory::Entry& entry : journal_.list_entries(".record", first_barrier_count_))
      load_record(entry);
  } else {
    // This host may have cached the absence of a record that is older than the heads.
    revalidate_directory(journal_.get_path());
    loaded_heads_->resize(heads.size());
    for (size_t rank = 0; rank < heads.size(); ++rank) {
      for (UndoRecordId id = heads[rank].last_record; id != (*loaded_heads_)[rank].last_record &&
                                                      id != UndoRecordId{} &&
                                                      id.barrier_count >= first_barrier_count_;) {
        id = load_record(journal_.get_record_entry(id));
      }
    }
  }
  loaded_heads_ = std::move(heads);
}

UndoRecordId JournalView::load_record(const UndoDirectory::Entry& entry) {
  const UndoRecord record = UndoDirectory::read_record(entry);
  const JobFileKey key = resolve_key(record.identity, record.path);
  if (record.change_time_ns != 0 && entry.barrier_count >= barrier_count_) {
    auto& first = change_times_.try_emplace(key, entry, record.change_time_ns).first->second;
    first = std::min(first, {entry, record.change_time_ns});
  }
  if (record.action == UndoAction::restore_bytes) {
    saved_ranges_[key][entry] = {record.offset, record.offset + std::ssize(record.bytes),
                                 record.file_size};
  } else if (changes_name(record) && entry.barrier_count >= barrier_count_) {
    name_records_[record.path][entry] = record;
  }
  return record.previous;
}

JournalView::Location JournalView::locate_file(const std::string& path) const {
  Location location{{path}};
  for (UndoDirectory::Entry position;;) {
    // The next record of one of the paths, or of a directory above it.
    const std::pair<const UndoDirectory::Entry, UndoRecord>* next = nullptr;
    for (std::filesystem::path name : location.paths) {
      for (; name.has_relative_path(); name = name.parent_path()) {
        const auto records = name_records_.find(name);
        if (records == name_records_.end()) continue;
        const auto found = records->second.upper_bound(position);
        if (found != records->second.end() && (next == nullptr || found->first < next->first))
          next = &*found;
      }
    }
    if (next == nullptr) return location;
    position = next->first;
    const UndoRecord& record = next->second;
    const auto is_affected = [&](const std::string& name) {
      return is_at_or_below(name, record.path);
    };
    // No file was at or below the path then.
    if (record.action == UndoAction::remove_path || record.action == UndoAction::remove_tree ||
        record.action == UndoAction::restore_directory) {
      std::erase_if(location.paths, is_affected);
      continue;
    }
    const bool is_file = std::ranges::count(location.paths, record.path) != 0;
    if (is_file && location.identity && location.identity != record.identity) continue;
    if (is_file) location.identity = record.identity;
    if (record.action == UndoAction::reverse_rename) {
      for (const std::string& name : std::vector(location.paths)) {
        if (!is_affected(name)) continue;
        const std::string new_name = record.other_path + name.substr(record.path.size());
        if (std::ranges::count(location.paths, new_name) == 0) location.paths.push_back(new_name);
      }
    } else if (record.action == UndoAction::restore_symbolic_link) {
      return {.link_target = is_file ? record.other_path : ""};
    } else if (is_file) {
      return {{}, location.identity, /*is_copied=*/S_ISREG(record.mode)};
    }
  }
}

const JournalView::SavedRanges& JournalView::get_saved_ranges(const JobFileKey& key) const {
  static const SavedRanges kNoRanges;
  const auto ranges = saved_ranges_.find(key);
  return ranges != saved_ranges_.end() ? ranges->second : kNoRanges;
}

std::optional<int64_t> JournalView::find_saved_size(const JobFileKey& key) const {
  for (const auto& [entry, range] : get_saved_ranges(key)) {
    if (entry.barrier_count >= barrier_count_) return range.file_size;
  }
  return std::nullopt;
}

std::optional<int64_t> JournalView::find_change_time_ns(const JobFileKey& key) const {
  const auto time = change_times_.find(key);
  return time != change_times_.end() ? std::optional(time->second.second) : std::nullopt;
}

void JournalView::restore_bytes(const JobFileKey& key, int64_t offset,
                                std::span<std::byte> bytes) const {
  const SavedRanges& ranges = get_saved_ranges(key);
  // The earliest record of a byte decides.
  for (auto entry = ranges.rbegin(); entry != ranges.rend(); ++entry) {
    const SavedRange& range = entry->second;
    const int64_t begin = std::max(range.begin, offset);
    const int64_t end = std::min(range.end, offset + std::ssize(bytes));
    if (entry->first.barrier_count < barrier_count_ || begin >= end) continue;
    const UndoRecord record = UndoDirectory::read_record(entry->first);
    std::copy_n(record.bytes.data() + (begin - range.begin), end - begin,
                bytes.data() + (begin - offset));
  }
}

}  // namespace tidemark
