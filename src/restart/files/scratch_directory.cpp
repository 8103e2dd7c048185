#include "restart/files/scratch_directory.h"

#include <fcntl.h>

#include <algorithm>

#include "restart/descriptors/descriptor_table.h"
#include "restart/descriptors/saved_descriptors.h"
#include "restart/files/path_changes.h"
#include "restart/files/scratch_claim.h"
#include "restart/log/attachment.h"
#include "restart/paths/path_arguments.h"
#include "restart/paths/path_walk.h"
#include "restart/system/library_heap.h"

namespace tidemark {
namespace {

constexpr size_t kMaxLoggedChangeSize = size_t{16} << 20;

struct EntryTime {
  std::string path;
  int64_t time_ns = 0;

  TIDEMARK_FIELDS(path, time_ns)
};

class ScratchDirectory final : public ProcessResource {
 public:
  std::optional<std::string> save_state() override;
  void discard_saved_state() override { delete std::exchange(saved_tree_, nullptr); }
  void restore_state(ReplayMode mode) override;

 private:
  ScratchTree* saved_tree_ = nullptr;
};

constinit ScratchDirectory scratch_directory;

// The root before the last restore that has changed it, or null. The program may have its paths.
constinit const std::string* former_root = nullptr;

std::string get_parent(const std::string& path) { return path.substr(0, path.rfind('/')); }

bool try_create_root(const std::string& root) {
  return claim_scratch_parent(get_parent(root)) && create_own_directory(root);
}

bool try_direct_link(const std::string& root) {
  if (resolve_directory(AT_FDCWD, scratch_link->c_str()) == root) return true;
  call_kernel(SYS_unlink, scratch_link->c_str());
  return call_kernel(SYS_symlink, root.c_str(), scratch_link->c_str()) == 0;
}

// Returns the root in this process, or an empty string. It stays at its path if that is possible.
std::string create_root() {
  if (scratch_link == nullptr) return try_create_root(*scratch_root) ? *scratch_root : "";
  const std::string link_parent = get_parent(*scratch_link);
  if (!claim_scratch_parent(link_parent)) return "";
  const std::string& node_root = get_present_job().scratch_root;
  // Beside the node's own directories, or in place of the link.
  for (const std::string& root :
       {*scratch_root, (node_root.empty() ? get_parent(link_parent) : get_parent(node_root)) +
                           std::string(get_scratch_suffix(*scratch_link))}) {
    if (root == *scratch_link) {
      call_kernel(SYS_unlink, root.c_str());
      if (create_own_directory(root)) return root;
    } else if (try_create_root(root) && try_direct_link(root)) {
      return root;
    }
  }
  return "";
}

std::optional<std::string> ScratchDirectory::save_state() {
  if (scratch_root == nullptr) return std::nullopt;
  delete std::exchange(saved_tree_, new ScratchTree);
  const auto failure = saved_tree_->save_entries(*scratch_root, kMaxSavedContentsSize);
  if (!failure) return std::nullopt;
  discard_saved_state();
  return fmt::format("its TMPDIR cannot be saved: {}", *failure);
}

void ScratchDirectory::restore_state(ReplayMode mode) {
  if (mode != ReplayMode::attached || scratch_root == nullptr) return;
  const std::string root = create_root();
  // Below a link, the program's TMPDIR is a directory in the root.
  if (root.empty() && saved_tree_->get_entry_count() > (scratch_link != nullptr ? 2 : 1))
    fail_replay(FixedMessage("its TMPDIR {} cannot be created on this host", *scratch_root));
  if (root != *scratch_root) {
    former_root = std::exchange(scratch_root, root.empty() ? nullptr : new std::string(root));
    saved_tree_->relocate_entries();
  }
  if (const auto failure = root.empty() ? std::nullopt : saved_tree_->restore_entries(root))
    fail_replay(FixedMessage("its TMPDIR cannot be restored: {}", *failure));
  discard_saved_state();
}

struct ResolvedArgument {
  // It is empty if the file has no name.
  std::string path;
  // Of the path, or of its deepest existing ancestor.
  dev_t device = 0;
  struct stat status {};
};

ResolvedArgument resolve_argument(const PathArgument& argument) {
  const auto* const path = reinterpret_cast<const char*>(argument.address);
  const char* const text = path != nullptr ? path : "";
  ResolvedArgument result;
  PathWalk walk(get_real_thread_id(), argument.directory, text, argument.follows_link);
  while (const PathEntry* const entry = walk.find_next_entry()) {
    if (!entry->is_target) continue;
    const std::string existing_path(entry->path.substr(0, entry->existing_size));
    call_kernel(SYS_stat, (existing_path + '/').c_str(), &result.status);
    const dev_t device = entry->status.st_mode != 0 ? entry->status.st_dev : result.status.st_dev;
    return {std::string(entry->path), device, entry->status};
  }
  // The file has no name, or the path is too long for a checkpoint.
  call_kernel(SYS_newfstatat, argument.directory, text, &result.status, AT_EMPTY_PATH);
  result.device = result.status.st_dev;
  return result;
}

std::optional<ScratchTree> read_scratch_tree() {
  ScratchTree tree;
  if (scratch_root != nullptr && tree.save_entries(*scratch_root, kMaxSavedContentsSize)) {
    return std::nullopt;
  }
  return tree;
}

// The working directory counts too.
bool is_open_file(const struct stat& status) {
  struct stat working_directory {};
  call_kernel(SYS_stat, "/proc/self/cwd", &working_directory);
  return get_identity(working_directory) == get_identity(status) ||
         std::ranges::any_of(list_application_descriptors(), [&](int descriptor) {
           return get_identity(get_descriptor_status(descriptor).status) == get_identity(status);
         });
}

}  // namespace

void record_scratch_directory(const std::string& path) {
  const std::string resolved_path = path.empty() ? "" : resolve_directory(AT_FDCWD, path.c_str());
  if (resolved_path.empty()) return;
  scratch_root = new std::string(resolved_path);
  record_scratch_owner(get_parent(resolved_path));
  struct stat status {};
  if (call_kernel(SYS_lstat, path.c_str(), &status) != 0 || !S_ISLNK(status.st_mode)) return;
  scratch_link = new std::string(path);
  record_scratch_owner(get_parent(path));
}

void check_former_scratch_paths(long number, const SystemCallArguments& arguments) {
  // The report allocates.
  if (former_root == nullptr || is_inside_library_heap() ||
      get_real_process_id() != log_state.process_id) {
    return;
  }
  const PathArguments paths(number, arguments);
  for (const PathArgument& argument : paths.get_paths()) {
    const std::string_view path =
        argument.address != 0 ? reinterpret_cast<const char*>(argument.address) : "";
    const std::string_view prefix = path.substr(0, find_scratch_prefix(path, *former_root));
    if (!prefix.starts_with('/') ||
        (scratch_root != nullptr && (prefix == *scratch_root || prefix == *scratch_link))) {
      continue;
    }
    const int saved_errno = errno;
    log_state.options.report_unverified_result(
        FixedMessage("it uses {}, the earlier path of its TMPDIR, which cannot be created here",
                     prefix)
            .get_text());
    errno = saved_errno;
    former_root = nullptr;
    return;
  }
}

bool is_scratch_file(std::string_view path) {
  if (!is_scratch_path(path)) return false;
  PathWalk walk(get_real_thread_id(), AT_FDCWD, path, /*follows_link=*/true);
  const PathEntry* entry = walk.find_next_entry();
  if (entry != nullptr && scratch_link != nullptr && entry->path == *scratch_link)
    entry = walk.find_next_entry();
  return entry != nullptr && entry->is_target && !S_ISDIR(entry->status.st_mode);
}

ScratchEffect find_scratch_effect(const Call& call) {
  if (scratch_root == nullptr) return ScratchEffect::none;
  const PathArguments arguments(call.number, call.arguments);
  const std::span<const PathArgument> paths = arguments.get_paths();
  const ResolvedArgument source =
      resolve_argument(paths.empty() ? PathArgument{call.get_descriptor()} : paths.front());
  const ResolvedArgument target = paths.size() == 2 ? resolve_argument(paths.back()) : source;
  const bool is_scratch_source = is_scratch_path(source.path);
  if (is_scratch_source == is_scratch_path(target.path)) {
    return is_scratch_source ? ScratchEffect::change : ScratchEffect::none;
  }
  // The call fails.
  if (source.status.st_mode == 0 || source.device != target.device) return ScratchEffect::none;
  if (is_scratch_source && call.effect == Effect::remove_path && S_ISREG(source.status.st_mode) &&
      source.status.st_nlink == 1 && !is_open_file(source.status)) {
    return ScratchEffect::removal;
  }
  disable_replay(
      FixedMessage("the program called {} between its TMPDIR and another directory", call.name));
  return ScratchEffect::none;
}

long repeat_scratch_effect(const Call& call, ScratchEffect effect) {
  if (effect == ScratchEffect::change) return call.execute_call();
  return call_kernel(SYS_unlinkat, call.get_directory(), call.get_path(), 0);
}

void log_scratch_times(const Call& call) {
  if (scratch_root == nullptr || call.treatment != Treatment::output) return;
  std::vector<EntryTime> times;
  const auto add_time = [&](std::string_view path) {
    if (!is_scratch_path(path)) return;
    EntryTime time{std::string(path)};
    struct stat status {};
    if (call_kernel(SYS_lstat, time.path.c_str(), &status) != 0) return;
    time.time_ns = get_modification_time_ns(status);
    times.push_back(std::move(time));
  };
  const int descriptor = call.get_descriptor();
  if (*call.get_path() != '\0') {
    const PathArguments arguments(call.number, call.arguments);
    for (const PathArgument& argument : arguments.get_paths()) {
      const std::string path = resolve_argument(argument).path;
      add_time(path);
      add_time(std::string_view(path).substr(0, path.rfind('/')));
    }
  } else if (is_application_descriptor(descriptor) &&
             get_descriptor_state(descriptor).is_host_local) {
    add_time(read_descriptor_path(descriptor));
  }
  if (times.empty()) return;
  append_record_with_attachment({.number = kScratchTimesNumber, .kind = CallRecordKind::hint},
                                encode_value(times));
}

void repeat_scratch_times() {
  const CallRecord* const record = log_state.reader.peek_record();
  if (record == nullptr || record->number != kScratchTimesNumber) return;
  log_state.reader.consume_record();
  if (log_state.is_detached) return;
  for (const auto& [path, time_ns] : decode_attachment<std::vector<EntryTime>>(*record)) {
    set_modification_time(relocate_scratch_path(path), time_ns);
  }
}

ScratchObserver::ScratchObserver() : earlier_tree_(read_scratch_tree()) {}

std::optional<TreeChanges> ScratchObserver::compute_changes() const {
  const std::optional<ScratchTree> tree = earlier_tree_ ? read_scratch_tree() : std::nullopt;
  if (!earlier_tree_ || !tree) return std::nullopt;
  return tree->compute_changes(*earlier_tree_, kMaxLoggedChangeSize, is_open_file);
}

void repeat_scratch_changes(TreeChanges changes) {
  for (std::string& path : changes.removed_paths) path = relocate_scratch_path(path);
  for (auto& entry : changes.new_entries) entry.path = relocate_scratch_path(entry.path);
  if (const auto failure = changes.apply_changes()) {
    fail_replay(FixedMessage("its TMPDIR cannot be restored: {}", *failure));
  }
}

ProcessResource& get_scratch_resource() { return scratch_directory; }

}  // namespace tidemark
