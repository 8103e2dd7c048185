#include "snapshot/file_states.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include <algorithm>
#include <chrono>
#include <climits>
#include <deque>

#include "snapshot/change_times.h"
#include "snapshot/file.h"
#include "snapshot/journal_view.h"
#include "snapshot/local_journal.h"
#include "snapshot/undo_heads.h"
#include "snapshot/used_files.h"

namespace tidemark {
namespace {

// The new records are loaded once for this many files, and once for this many bytes.
constexpr size_t kMaxBatchFileCount = 256;
constexpr size_t kMaxBatchSize = size_t{64} << 20;
constexpr unsigned kMaxOpenCount = 100;
// A change may get the timestamp of an earlier one within this time, also on a lagging file server.
constexpr std::chrono::seconds kTimestampUncertainty{5};

struct FileRequest {
  std::string path;
  // Otherwise it needs them only up to kMaxChecksummedInputSize.
  bool needs_checksums = false;
  std::optional<int64_t> prefix_size;
  unsigned open_count = 0;
};

// Computes states at the view's barrier.
class StateReader {
 public:
  // `earlier` has the states at the view's first barrier. The records since then have all of the
  // job's changes of the files in `recorded_scope`.
  StateReader(JournalView view, const FileStates& earlier, std::optional<FileScope> recorded_scope)
      : view_(std::move(view)), earlier_(earlier), recorded_scope_(recorded_scope) {}

  // It omits the paths that named neither a regular file nor a symbolic link.
  std::map<std::string, FileState> read_states(std::deque<FileRequest> requests);

 private:
  struct Source {
    FileRequest request;
    JournalView::Location location;
    // It has O_PATH, and is closed if the file was not found.
    FileDescriptor handle;
    struct statx status {};
  };
  struct Chunk {
    JobFileKey key;
    int64_t offset = 0;
    std::vector<std::byte> bytes;
    uint64_t* checksum = nullptr;
  };

  Source open_source(FileRequest request) const;
  // Whether the records that have followed open_source() leave its result valid.
  bool is_source_valid(const Source& source) const;
  void add_state(const Source& source);
  // Returns false if the file has been removed meanwhile.
  bool try_add_state(const Source& source);
  std::optional<uint64_t> find_earlier_checksum(const std::string& path, const FileState& state,
                                                size_t index) const;
  void finish_chunks();

  JournalView view_;
  const FileStates& earlier_;
  const std::optional<FileScope> recorded_scope_;
  std::map<std::string, FileState> states_;
  // They have been read since the last load of records.
  std::vector<Chunk> chunks_;
  size_t chunk_size_sum_ = 0;
};

StateReader::Source StateReader::open_source(FileRequest request) const {
  Source source{.location = view_.locate_file(request.path)};
  source.request = std::move(request);
  for (const std::string& path : source.location.paths) {
    source.handle = FileDescriptor(::open(path.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC));
    if (::statx(source.handle.get(), "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC,
                STATX_BASIC_STATS | STATX_BTIME, &source.status) == 0) {
      return source;
    }
  }
  source.handle = {};
  return source;
}

bool StateReader::is_source_valid(const Source& source) const {
  const JournalView::Location location = view_.locate_file(source.request.path);
  return location == source.location || (source.handle.get() >= 0 && !location.paths.empty() &&
                                         location.identity == get_inode_identity(source.status));
}

std::optional<uint64_t> StateReader::find_earlier_checksum(const std::string& path,
                                                           const FileState& state,
                                                           size_t index) const {
  const auto found = earlier_.files.find(path);
  if (found == earlier_.files.end()) return std::nullopt;
  const FileState& earlier = found->second;
  const int64_t begin = static_cast<int64_t>(index) * kFileChunkSize;
  const int64_t end = std::min(begin + kFileChunkSize, state.size);
  if (earlier.identity != state.identity || index >= earlier.checksums.size() ||
      std::min(begin + kFileChunkSize, earlier.size) != end) {
    return std::nullopt;
  }
  const bool is_unchanged = state.is_change_time_old && earlier.is_change_time_old &&
                            earlier.size == state.size &&
                            state.change_time_ns == earlier.change_time_ns;
  const JournalView::SavedRanges& ranges =
      view_.get_saved_ranges(view_.resolve_key(state.identity, path));
  const bool has_all_records =
      recorded_scope_ == FileScope::all || (recorded_scope_ && state.is_host_local);
  const bool is_changed_elsewhere =
      has_all_records && !ranges.empty() && std::ranges::none_of(ranges, [&](const auto& entry) {
        return std::max(entry.second.begin, begin) < std::min(entry.second.end, end);
      });
  return is_unchanged || is_changed_elsewhere ? std::optional(earlier.checksums[index])
                                              : std::nullopt;
}

void StateReader::add_state(const Source& source) {
  const bool is_copied = source.location.is_copied;
  const FileRequest& request = source.request;
  std::string target = source.location.link_target;
  if (!is_copied && source.handle.get() >= 0 && S_ISLNK(source.status.stx_mode)) {
    target.resize(PATH_MAX);
    target.resize(check_system_call(
        ::readlinkat(source.handle.get(), "", target.data(), target.size()), request.path));
  }
  if (!target.empty()) {
    states_[request.path] = {
        .link_target = target,
        .is_host_local = is_host_local_path(std::filesystem::path(request.path).parent_path()),
        .is_input = !request.needs_checksums};
    return;
  }
  if (!is_copied && (source.handle.get() < 0 || !S_ISREG(source.status.stx_mode))) return;
  FileState& state = states_[request.path];
  state.identity = is_copied ? source.location.identity.value_or(InodeIdentity{})
                             : get_inode_identity(source.status);
  state.is_host_local = is_host_local_path(request.path);
  const JobFileKey key = view_.resolve_key(state.identity, request.path);
  const std::optional<int64_t> saved_size = view_.find_saved_size(key);
  state.size = saved_size.value_or(source.status.stx_size);
  state.is_input = !request.needs_checksums;
  state.is_prefix = request.prefix_size.has_value();
  state.size = std::min(state.size, request.prefix_size.value_or(state.size));
  if (!saved_size) {
    state.change_time_ns =
        view_.find_change_time_ns(key).value_or(to_nanoseconds(source.status.stx_ctime));
    state.is_change_time_old =
        std::chrono::nanoseconds(state.change_time_ns) + kTimestampUncertainty <
        std::chrono::system_clock::now().time_since_epoch();
    if (!request.needs_checksums && state.size > kMaxChecksummedInputSize) return;
  }
  const FileDescriptor file(
      is_copied ? -1
                : ::open(fmt::format("/proc/self/fd/{}", source.handle.get()).c_str(),
                         O_RDONLY | O_CLOEXEC));
  if (!is_copied && file.get() < 0 && errno == EACCES) return;
  if (!is_copied) check_system_call(file.get(), request.path);
  bypass_page_cache(file);
  state.checksums.resize((state.size + kFileChunkSize - 1) / kFileChunkSize);
  for (size_t index = 0; index < state.checksums.size(); ++index) {
    if (const std::optional<uint64_t> checksum =
            find_earlier_checksum(request.path, state, index)) {
      state.checksums[index] = *checksum;
      continue;
    }
    Chunk chunk{key, static_cast<int64_t>(index) * kFileChunkSize};
    chunk.checksum = &state.checksums[index];
    chunk.bytes.resize(std::min(kFileChunkSize, state.size - chunk.offset));
    // The records have what a truncation has removed.
    for (ssize_t size = 0, count = 1; !is_copied && count != 0; size += count) {
      count = check_system_call(::pread(file.get(), chunk.bytes.data() + size,
                                        chunk.bytes.size() - size, chunk.offset + size),
                                request.path);
    }
    chunk_size_sum_ += chunk.bytes.size();
    chunks_.push_back(std::move(chunk));
    if (chunk_size_sum_ >= kMaxBatchSize) finish_chunks();
  }
}

bool StateReader::try_add_state(const Source& source) try {
  add_state(source);
  return true;
} catch (const std::system_error& error) {
  // No descriptor keeps a file on the server of a shared file system.
  if (error.code().value() != ENOENT && error.code().value() != ESTALE) throw;
  finish_chunks();
  states_.erase(source.request.path);
  return false;
}

void StateReader::finish_chunks() {
  if (chunks_.empty()) return;
  view_.load_records();
  for (Chunk& chunk : std::exchange(chunks_, {})) {
    view_.restore_bytes(chunk.key, chunk.offset, chunk.bytes);
    *chunk.checksum = compute_checksum(chunk.bytes.data(), chunk.bytes.size(), 0);
  }
  chunk_size_sum_ = 0;
}

std::map<std::string, FileState> StateReader::read_states(std::deque<FileRequest> requests) {
  while (!requests.empty()) {
    // It outlives the descriptors of `sources`; see execute_despite_file_readers().
    const FileDescriptor lock(::open(view_.get_journal_path().c_str(), O_DIRECTORY | O_CLOEXEC));
    TEMP_FAILURE_RETRY(::flock(lock.get(), LOCK_SH));
    std::vector<Source> sources;
    for (; !requests.empty() && sources.size() < kMaxBatchFileCount; requests.pop_front())
      sources.push_back(open_source(std::move(requests.front())));
    view_.load_records();
    for (Source& source : sources) {
      if (is_source_valid(source) && try_add_state(source)) continue;
      if (++source.request.open_count == kMaxOpenCount) {
        throw std::runtime_error(
            fmt::format("{} was renamed or replaced during {} attempts to read it",
                        source.request.path, kMaxOpenCount));
      }
      requests.push_back(source.request);
    }
  }
  finish_chunks();
  return std::move(states_);
}

// Omits what this host cannot see, and what `scope` excludes.
FileStates select_visible_states(FileStates states, FileScope scope) {
  const bool is_same_host = states.boot_id == read_boot_id();
  std::erase_if(states.files, [&](const auto& file) {
    return file.second.is_host_local ? !is_same_host : scope == FileScope::host_local;
  });
  return states;
}

FileStates select_common_files(const FileStates& states,
                               const std::vector<std::string>& common_directories) {
  FileStates selection{states.boot_id};
  for (const std::string& directory : common_directories) {
    const std::string prefix = std::filesystem::weakly_canonical(directory) / "";
    for (auto file = states.files.lower_bound(prefix);
         file != states.files.end() && file->first.starts_with(prefix); ++file) {
      if (file->second.is_host_local) selection.files.insert(*file);
    }
  }
  return selection;
}

FileStates read_visible_states(const std::filesystem::path& path, FileScope scope) {
  return select_visible_states(UndoDirectory::read_value<FileStates>(path), scope);
}

// Returns the last visible states before a barrier, and their own barrier.
std::pair<uint64_t, FileStates> read_earlier_states(const UndoDirectory& journal,
                                                    uint64_t barrier_count,
                                                    std::string_view extension) {
  const std::vector<UndoDirectory::Entry> entries = journal.list_entries(extension, 0);
  for (auto entry = entries.rbegin(); entry != entries.rend(); ++entry) {
    if (entry->barrier_count >= barrier_count) continue;
    try {
      FileStates states = read_visible_states(entry->path, FileScope::all);
      if (!states.files.empty()) return {entry->barrier_count, std::move(states)};
    } catch (const DamagedSnapshot&) {
      continue;
    }
  }
  return {barrier_count, {}};
}

bool has_checksums(const FileState& state) { return state.size == 0 || !state.checksums.empty(); }

std::string describe_difference(const FileState& expected, const FileState& present,
                                const RenewedChangeTimes& change_times) {
  if (present.link_target != expected.link_target) {
    return present.link_target.empty() ? "is no longer a symbolic link"
                                       : "is a symbolic link to " + present.link_target;
  }
  if (present.size != expected.size)
    return fmt::format("has {} bytes instead of {}", present.size, expected.size);
  if (has_checksums(expected))
    return present.checksums == expected.checksums ? "" : "has other contents";
  return expected.change_time_ns == 0 ||
                 change_times.is_equivalent(expected.change_time_ns, present.change_time_ns)
             ? ""
             : "has another change time (ctime), and is too large or unreadable for a checksum";
}

std::string compare_states(const UndoDirectory& journal, uint64_t barrier_count,
                           const FileStates& states) {
  std::deque<FileRequest> requests;
  for (const auto& [path, state] : states.files) {
    requests.push_back(
        {path, has_checksums(state), state.is_prefix ? std::optional(state.size) : std::nullopt});
  }
  const std::map<std::string, FileState> present_states =
      StateReader({journal, barrier_count, barrier_count}, states, std::nullopt)
          .read_states(std::move(requests));
  const RenewedChangeTimes change_times(journal);
  for (const auto& [path, state] : states.files) {
    const auto present = present_states.find(path);
    const std::string difference = present == present_states.end()
                                       ? "is missing"
                                       : describe_difference(state, present->second, change_times);
    if (!difference.empty())
      return fmt::format("{} has changed since the snapshot: it {}", path, difference);
  }
  return {};
}

// Those of the generation and of all nodes.
std::vector<FileStates> read_all_states(const UndoDirectory& journal, uint64_t barrier_count) {
  std::vector<FileStates> all_states;
  for (const std::string_view extension : {kGenerationExtension, kStatesExtension}) {
    for (const UndoDirectory::Entry& entry : journal.list_entries(extension, barrier_count)) {
      try {
        if (entry.barrier_count == barrier_count)
          all_states.push_back(UndoDirectory::read_value<FileStates>(entry.path));
      } catch (const DamagedSnapshot&) {
        // find_changed_file() reports it.
        continue;
      }
    }
  }
  return all_states;
}

// `extension` is that of the earlier states.
FileStates describe_files(const UndoDirectory& journal, uint64_t barrier_count,
                          const ImageSet& images, FileScope scope, std::string_view extension) {
  std::deque<FileRequest> requests;
  for (const auto& [path, use] : list_used_files(journal, barrier_count, images))
    requests.push_back({path, use != FileUse::input});
  for (const RankImage& image : images.images) {
    const std::optional<WrapperState>& wrapper = image.checkpoint_streams.wrapper;
    if (!wrapper || !wrapper->tee) continue;
    const TeePosition& tee = *wrapper->tee;
    std::erase_if(requests, [&](const FileRequest& request) { return request.path == tee.path; });
    requests.push_back({tee.path, true, static_cast<int64_t>(tee.offset)});
  }
  if (scope == FileScope::host_local)
    std::erase_if(requests, [](const auto& request) {
      return !is_host_local_path(std::filesystem::path(request.path).parent_path());
    });
  if (requests.empty()) return {read_boot_id()};
  const auto [earlier_barrier_count, earlier] =
      read_earlier_states(journal, barrier_count, extension);
  std::optional<FileScope> recorded_scope;
  if (journal.find_unverified_mark(earlier_barrier_count).empty())
    recorded_scope = extension == kGenerationExtension ? FileScope::all : FileScope::host_local;
  StateReader reader({journal, barrier_count, earlier_barrier_count}, earlier, recorded_scope);
  return {read_boot_id(), reader.read_states(std::move(requests))};
}

}  // namespace

FileStates describe_used_files(const UndoDirectory& journal, uint64_t barrier_count,
                               const ImageSet& images) {
  return describe_files(journal, barrier_count, images, FileScope::all, kGenerationExtension);
}

void store_node_states(const UndoDirectory& journal, uint64_t barrier_count,
                       const std::vector<std::string>& common_directories, ImageSet& images) {
  const bool is_local_journal = is_host_local_path(journal.get_path());
  const FileStates states =
      describe_files(journal, barrier_count, images,
                     is_local_journal ? FileScope::all : FileScope::host_local, kStatesExtension);
  if (states.files.empty() && !is_local_journal) return;
  const std::string name = journal.add_entry(barrier_count, kStatesExtension, encode_value(states));
  if (!is_local_journal) return;
  const uint64_t disk_id = read_disk_id(journal);
  for (RankImage& image : images.images) {
    image.disk_id = disk_id;
    image.states_name = name;
  }
  if (states.files.empty()) return;
  const FileDescriptor entry = open_trusted_file(journal.get_path() / name);
  images.state_files = {write_image_file(journal.get_snapshot_directory(), barrier_count, entry,
                                         File(entry, name).get_size())};
  FileStates inputs = select_common_files(states, common_directories);
  std::erase_if(inputs.files, [](const auto& file) { return !file.second.is_input; });
  if (!inputs.files.empty()) images.common_inputs = {encode_value(inputs)};
}

std::map<std::string, FileState> read_stored_states(const UndoDirectory& journal,
                                                    uint64_t barrier_count) {
  std::map<std::string, FileState> files;
  for (FileStates& states : read_all_states(journal, barrier_count))
    files.merge(select_visible_states(std::move(states), FileScope::all).files);
  return files;
}

std::string find_changed_common_input(const UndoDirectory& journal, uint64_t barrier_count,
                                      const ImageSet& images,
                                      const std::vector<std::string>& common_directories) {
  std::vector<FileStates> all_states = read_all_states(journal, barrier_count);
  for (const Bytes& encoding : images.common_inputs)
    all_states.push_back(decode_value<FileStates>(encoding).value());
  FileStates inputs;
  // An output differs between hosts, and find_changed_file() compares this host's own states.
  std::set<std::string> omitted_paths;
  const std::string boot_id = read_boot_id();
  for (const FileStates& states : all_states) {
    for (const auto& [path, state] : select_common_files(states, common_directories).files) {
      if (!state.is_input || states.boot_id == boot_id) omitted_paths.insert(path);
      FileState& input = inputs.files[path] = state;
      // Each host has its own copy.
      input.identity = {};
      input.change_time_ns = 0;
    }
  }
  for (const std::string& path : omitted_paths) inputs.files.erase(path);
  return compare_states(journal, barrier_count, inputs);
}

std::string find_changed_file(const UndoDirectory& journal, uint64_t barrier_count,
                              const ImageSet& images, FileScope scope) {
  FileStates states;
  for (const ImageFileDescription& file : images.state_files) {
    try {
      const std::filesystem::path& directory = journal.get_snapshot_directory();
      open_image_file(directory, file);
      states.files.merge(read_visible_states(directory / file.file_name, scope).files);
    } catch (const DamagedSnapshot&) {
      // The coordinator has found an intact copy on another disk, which compares it.
      continue;
    }
  }
  return compare_states(journal, barrier_count, states);
}

std::string find_changed_file(const UndoDirectory& journal, uint64_t barrier_count,
                              const SnapshotProcesses& processes, FileScope scope) try {
  std::vector<std::filesystem::path> paths;
  if (scope == FileScope::all) paths.push_back(journal.get_path() / processes.journal_file_name);
  for (const UndoDirectory::Entry& entry : journal.list_entries(kStatesExtension, barrier_count)) {
    if (entry.barrier_count == barrier_count) paths.push_back(entry.path);
  }
  for (const std::filesystem::path& path : paths) {
    std::string reason = compare_states(journal, barrier_count, read_visible_states(path, scope));
    if (!reason.empty()) return reason;
  }
  return {};
} catch (const DamagedSnapshot& error) {
  return error.what();
}

}  // namespace tidemark
