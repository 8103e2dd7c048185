#include "snapshot/write_evidence.h"

#include <fcntl.h>

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace tidemark {
namespace {

using Change = WriteEvidence::Change;
using Changes = std::span<const Change* const>;

FileRange get_range(const Change& change) {
  const bool is_unbounded =
      change.kind == IntentKind::truncation || change.size > INT64_MAX - change.offset;
  return {change.offset, is_unbounded ? INT64_MAX : change.offset + change.size};
}

// Calls `visit` with each run of changes that have the same `member`, from the last to the first.
template <class Member, class Visitor>
void for_each_run(Changes changes, Member member, Visitor visit) {
  while (!changes.empty()) {
    size_t size = 1;
    while (size < changes.size() && changes.rbegin()[size]->*member == changes.back()->*member)
      ++size;
    visit(changes.last(size));
    changes = changes.first(changes.size() - size);
  }
}

// Compares one file with its changes.
class FileProver {
 public:
  FileProver(const std::filesystem::path& path, int64_t size)
      : path_(path), file_(open_job_file(path, O_RDONLY)), size_(size) {}

  // `changes` are sorted by their barriers, and then by their writers.
  RangeSet prove_changes(Changes changes);

 private:
  // Only a barrier orders the changes of different writers.
  void prove_interval(Changes changes);
  void prove_writer(Changes changes, RangeSet& replaced);
  void add_truncation(const Change& change) {
    if (change.kind == IntentKind::truncation) truncation_offsets_.insert(change.offset);
  }
  bool is_comparable(FileRange range) const;
  bool has_checksum(const Change& change, int64_t offset) const;
  // A crash may have left holes in a write, or only its beginning. Bytes that are proved already
  // may be those of a later write.
  bool has_prefix(const Change& change, int64_t offset) const;
  // Finds the appends without a result among the remaining bytes.
  void locate_appends();
  bool locate_append(const Change& append, bool accepts_prefix);

  const std::filesystem::path path_;
  const FileDescriptor file_;
  const int64_t size_;
  RangeSet proved_;
  // What the complete changes of later intervals have overwritten or truncated.
  RangeSet replaced_;
  // These two have what may have been written or truncated after the change that is being compared.
  RangeSet overlapped_;
  std::set<int64_t> truncation_offsets_;
  std::vector<const Change*> appends_;
  // The sizes that the file may have had before one of those.
  std::set<int64_t> end_offsets_;
};

RangeSet FileProver::prove_changes(Changes changes) {
  for (const Change* change : changes) {
    // A rollback's truncations are among these, and may follow any write.
    if (!change->is_complete) add_truncation(*change);
    if (change->kind == IntentKind::unchecked) proved_.add_range(get_range(*change));
    if (change->kind == IntentKind::append) appends_.push_back(change);
  }
  if (!appends_.empty()) {
    for (const Change* change : changes)
      end_offsets_.insert(change->kind == IntentKind::write ? get_range(*change).end
                                                            : change->offset);
  }
  overlapped_ = proved_;
  for_each_run(changes, &Change::barrier_count, [this](Changes run) { prove_interval(run); });
  locate_appends();
  return proved_;
}

void FileProver::prove_interval(Changes changes) {
  RangeSet written;
  for_each_run(changes, &Change::writer_index, [&](Changes run) {
    for (const Change* change : run) {
      if (run.size() != changes.size()) add_truncation(*change);
      if (change->kind != IntentKind::write) continue;
      RangeSet contended;
      contended.add_range(get_range(*change));
      for (const FileRange gap : written.list_gaps(get_range(*change))) contended.remove_range(gap);
      overlapped_.add_ranges(contended);
    }
    for (const Change* change : run) {
      if (change->kind == IntentKind::write) written.add_range(get_range(*change));
    }
  });
  RangeSet all_replaced;
  for_each_run(changes, &Change::writer_index, [&](Changes run) {
    RangeSet replaced;
    prove_writer(run, replaced);
    all_replaced.add_ranges(replaced);
  });
  replaced_.add_ranges(all_replaced);
}

void FileProver::prove_writer(Changes changes, RangeSet& replaced) {
  for (auto next = changes.rbegin(); next != changes.rend(); ++next) {
    const Change& change = **next;
    const FileRange range = get_range(change);
    add_truncation(change);
    if (change.kind == IntentKind::write) {
      RangeSet visible;
      for (const FileRange gap : replaced_.list_gaps({range.begin, std::min(range.end, size_)})) {
        for (const FileRange part : replaced.list_gaps(gap)) visible.add_range(part);
      }
      if (!visible.is_empty() && (!is_comparable(range) || has_checksum(change, range.begin) ||
                                  (!change.is_complete && has_prefix(change, range.begin)))) {
        proved_.add_ranges(visible);
      }
      overlapped_.add_range(range);
    }
    if (change.is_complete && change.kind != IntentKind::unchecked) replaced.add_range(range);
  }
}

bool FileProver::is_comparable(FileRange range) const {
  const auto truncation = truncation_offsets_.upper_bound(range.begin);
  return !overlapped_.overlaps_range(range) &&
         (truncation == truncation_offsets_.end() || *truncation >= range.end);
}

bool FileProver::has_checksum(const Change& change, int64_t offset) const {
  if (change.size != change.intended_size || change.size > size_ - offset) return false;
  XXH3_state_t state;
  XXH3_INITSTATE(&state);
  XXH3_64bits_reset(&state);
  for (const int64_t end = offset + change.size; offset < end; offset += kJobFileReadSize) {
    const std::vector<std::byte> bytes =
        read_job_file(file_, {offset, std::min(offset + kJobFileReadSize, end)}, path_);
    XXH3_64bits_update(&state, bytes.data(), bytes.size());
  }
  return XXH3_64bits_digest(&state) == change.checksum;
}

bool FileProver::has_prefix(const Change& change, int64_t offset) const {
  const int64_t size = std::min(std::ssize(change.prefix), change.size);
  const std::vector<std::byte> bytes = read_job_file(file_, {offset, offset + size}, path_);
  for (const FileRange gap : proved_.list_gaps({offset, offset + std::ssize(bytes)})) {
    for (int64_t index = gap.begin - offset; index < gap.end - offset; ++index) {
      if (bytes[index] != std::byte{0} &&
          bytes[index] != static_cast<std::byte>(change.prefix[index]))
        return false;
    }
  }
  return true;
}

void FileProver::locate_appends() {
  // Each append that is found shows where the next one may begin.
  for (bool accepts_prefix = false;;) {
    const auto append = std::ranges::find_if(
        appends_, [&](const Change* change) { return locate_append(*change, accepts_prefix); });
    if (append == appends_.end() && accepts_prefix) return;
    accepts_prefix = append == appends_.end();
    if (!accepts_prefix) appends_.erase(append);
  }
}

bool FileProver::locate_append(const Change& append, bool accepts_prefix) {
  for (const FileRange gap : proved_.list_gaps({append.offset, size_})) {
    // A later write may have replaced its first bytes.
    std::vector<int64_t> offsets{gap.begin};
    std::copy(end_offsets_.lower_bound(std::max(append.offset, gap.begin - append.size + 1)),
              end_offsets_.upper_bound(gap.begin), std::back_inserter(offsets));
    for (const int64_t offset : offsets) {
      // The append may never have run, so only its whole prefix proves the bytes after that.
      const FileRange prefix{offset, offset + std::ssize(append.prefix)};
      const int64_t end =
          accepts_prefix && proved_.overlaps_range(prefix) ? prefix.end : offset + append.size;
      if (end > gap.begin &&
          (accepts_prefix ? has_prefix(append, offset) : has_checksum(append, offset))) {
        proved_.add_range({offset, end});
        end_offsets_.insert(offset + append.size);
        return true;
      }
    }
  }
  return false;
}

// Returns nothing at the end of `text`, or for an intent that a crash has left incomplete.
std::optional<UndoIntent> take_intent(Bytes& text) {
  IntentHeader header;
  if (text.size() < sizeof header) return std::nullopt;
  std::memcpy(&header, text.data(), sizeof header);
  if (header.size > text.size() - sizeof header) return std::nullopt;
  const Bytes encoding = text.get_slice(sizeof header, header.size);
  text = text.get_slice(sizeof header + header.size, text.size() - sizeof header - header.size);
  if (compute_record_checksum(encoding) != header.checksum) return std::nullopt;
  return decode_value<UndoIntent>(encoding);
}

// Only a barrier orders the intents of different processes. Those of a rollback have no barrier.
bool precedes_removal(const Change& change, const Change& removal) {
  if (change.barrier_count == 0 || !is_same_job_file(change.key, removal.key)) return false;
  return change.writer_index == removal.writer_index ? change.intent_index < removal.intent_index
                                                     : change.barrier_count < removal.barrier_count;
}

}  // namespace

WriteEvidence::WriteEvidence(const UndoDirectory& journal, uint64_t barrier_count) {
  size_t writer_index = 0;
  for (const UndoDirectory::Entry& entry : journal.list_entries(kIntentsExtension, barrier_count))
    load_intents(entry.path, writer_index++);
  discard_removed_changes(changes_);
  discard_removed_changes(creations_);
}

void WriteEvidence::load_intents(const std::filesystem::path& path, size_t writer_index) {
  const File file(open_trusted_file(path), path);
  Bytes text = Bytes::create(file.get_size(), [&](auto target) { file.read_bytes(0, target); });
  // The changes of the file of the preceding intent.
  std::vector<Change>* changes = nullptr;
  std::multiset<uint64_t> creations;
  size_t intent_count = 0;
  const auto add_change = [&](ChangeMap& target, UndoIntent& intent) {
    const int64_t size = intent.size;
    const JobFileKey key =
        key_resolver_.resolve_key(intent.identity, std::exchange(intent.path, {}));
    std::vector<Change>& file_changes = target[key.identity.inode];
    file_changes.push_back({std::move(intent), writer_index, size, intent_count++, key});
    return &file_changes;
  };
  while (std::optional<UndoIntent> intent = take_intent(text)) {
    if (intent->kind == IntentKind::creation) {
      creations.insert(intent->checksum);
    } else if (intent->kind == IntentKind::creation_result) {
      creations.extract(intent->checksum);
      add_change(creations_, *intent);
    } else if (intent->kind == IntentKind::removal_result) {
      if (intent->checksum != 0) removed_handles_.insert(intent->checksum);
      if (intent->identity.inode != 0) add_change(removals_, *intent);
    } else if (intent->kind == IntentKind::cancellation) {
      cancelled_records_.insert(intent->record);
    } else if (intent->kind == IntentKind::failure) {
      if (changes != nullptr) std::exchange(changes, nullptr)->pop_back();
    } else if (intent->kind != IntentKind::result) {
      // Without an identity, the change may be that of another file.
      intent->is_complete &= intent->identity.inode != 0;
      changes = add_change(changes_, *intent);
    } else if (changes != nullptr) {
      Change& change = std::exchange(changes, nullptr)->back();
      if (change.kind == IntentKind::append) change.kind = IntentKind::write;
      change.offset = intent->offset;
      change.size = intent->size;
      change.is_complete = intent->is_complete && change.identity.inode != 0;
      if (change.is_complete) std::string().swap(change.prefix);
    }
  }
  unfinished_creations_.insert(creations.begin(), creations.end());
}

void WriteEvidence::discard_removed_changes(ChangeMap& changes) const {
  for (const auto& [inode, removals] : removals_) {
    const auto file_changes = changes.find(inode);
    if (file_changes == changes.end()) continue;
    // Each process's last removal of a file implies its earlier ones.
    std::map<std::pair<JobFileKey, size_t>, const Change*> last_removals;
    for (const Change& removal : removals)
      last_removals[{removal.key, removal.writer_index}] = &removal;
    std::erase_if(file_changes->second, [&](const Change& change) {
      return std::ranges::any_of(last_removals, [&](const auto& removal) {
        return precedes_removal(change, *removal.second);
      });
    });
  }
}

bool WriteEvidence::has_changes(InodeIdentity identity, const std::filesystem::path& path) const {
  return !list_changes(changes_, identity, path).empty();
}

bool WriteEvidence::has_created_file(InodeIdentity identity,
                                     const std::filesystem::path& path) const {
  return !list_changes(creations_, identity, path).empty();
}

bool WriteEvidence::has_removed_file(InodeIdentity identity,
                                     const std::filesystem::path& path) const {
  return !list_changes(removals_, identity, path).empty();
}

bool WriteEvidence::has_unfinished_creation(std::string_view path) const {
  return unfinished_creations_.contains(compute_creation_checksum(path));
}

std::vector<const Change*> WriteEvidence::list_changes(const ChangeMap& changes,
                                                       InodeIdentity identity,
                                                       const std::filesystem::path& path) const {
  std::vector<const Change*> result;
  const auto file_changes = changes.find(identity.inode);
  if (file_changes == changes.end()) return result;
  const JobFileKey key = key_resolver_.resolve_key(identity, path);
  for (const Change& change : file_changes->second) {
    if (is_same_job_file(change.key, key)) result.push_back(&change);
  }
  std::ranges::stable_sort(result, {}, &Change::barrier_count);
  return result;
}

RangeSet WriteEvidence::find_written_ranges(const std::filesystem::path& path,
                                            const struct statx& status,
                                            bool is_identity_stable) const {
  const std::vector<const Change*> changes =
      list_changes(changes_, get_inode_identity(status), path);
  const auto size = static_cast<int64_t>(status.stx_size);
  RangeSet ranges = FileProver(path, size).prove_changes(changes);
  if (!is_identity_stable || changes.empty())
    ranges.add_ranges(FileProver(path, size).prove_changes(list_changes(changes_, {}, path)));
  return ranges;
}

}  // namespace tidemark
