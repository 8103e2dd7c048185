#include "restart/files/undo_journal.h"

#include <fcntl.h>

#include <cstring>
#include <mutex>

#include "restart/descriptors/recreated_files.h"
#include "restart/files/kept_directories.h"
#include "restart/files/undo_recorder.h"
#include "restart/files/used_paths.h"
#include "restart/log/library_scope.h"
#include "restart/system/library_heap.h"

namespace tidemark {
namespace {

// A change waits at most 5 s for the release of a barrier. Another rank's arrival may depend on it.
constexpr timespec kReleasePollInterval{0, 500'000};
constexpr int kMaxReleasePollCount = 10'000;

constinit thread_local bool is_inside_journal [[gnu::tls_model("initial-exec")]] = false;
constinit std::atomic<bool> is_accepting_unlogged_outputs = false;

bool is_blocking_lock_call(const Call& call) {
  if (call.effect != Effect::lock) return false;
  if (call.number == SYS_flock) return (call.arguments[1] & (LOCK_UN | LOCK_NB)) == 0;
  const auto command = static_cast<int>(call.arguments[1]);
  const auto* lock = reinterpret_cast<const struct flock*>(call.arguments[2]);
  return (command == F_SETLKW || command == F_OFD_SETLKW) && lock != nullptr &&
         lock->l_type != F_UNLCK;
}

// A signal handler that interrupts it must not create another.
class JournalLock {
 public:
  explicit JournalLock(std::mutex& mutex) : mutex_(mutex) {
    is_inside_journal = true;
    mutex_.lock();
  }
  JournalLock(const JournalLock&) = delete;
  ~JournalLock() {
    mutex_.unlock();
    is_inside_journal = false;
  }

 private:
  const LibraryScope scope_;
  std::mutex& mutex_;
};

class UndoJournal {
 public:
  UndoJournal(const UndoJournalOptions& options, uint64_t arrival_count)
      : options_(options),
        writer_(options.directory, options.rank),
        held_writer_(options.held_directory, options.rank),
        arrival_count_(arrival_count) {}

  void record_arrival() {
    const JournalLock lock(mutex_);
    writer_.write_intents(/*is_durable=*/false);
    if (!log_state.is_detached) {
      // A replaying rank lags behind its node, whose count may lag behind its generation.
      const uint64_t generation = *options_.generation;
      update_recorder(generation, *options_.barrier_count + 1);
    }
    ++arrival_count_;
  }
  void apply_lease() const { options_.apply_lease(); }
  uint64_t get_arrival_count() const { return arrival_count_; }
  const std::string& get_directory() const { return options_.directory; }

  uint64_t begin_call(const Call& call);
  void cut_snapshot(const Call& call);
  void finish_call(uint64_t number, const Call& call, long result, bool is_synced) {
    const JournalLock lock(mutex_);
    if (number == call_count_ && recorder_) recorder_->finish_call(call, result, is_synced);
  }
  // A write without its result stands for any bytes in its range.
  void write_results() {
    const JournalLock lock(mutex_);
    writer_.write_intents(/*is_durable=*/false);
  }
  void mark_incomplete(const FixedMessage& reason);

 private:
  bool is_barrier_released() const { return *options_.barrier_count >= arrival_count_; }
  bool await_release();
  // The snapshot of `generation` has begun at `barrier_count` or earlier.
  void update_recorder(uint64_t generation, uint64_t barrier_count);
  void write_mark(uint64_t barrier_count, const char* extension, const FixedMessage& reason);
  // A snapshot directory that the user has moved lacks the records and marks from then on.
  void mark_moved_journal();
  // It has no effect unless the journal is on the own disk of one of several hosts.
  void replicate_mark(uint64_t barrier_count, const char* extension,
                      const FixedMessage& reason) const;
  void check_result(long result) const;

  const UndoJournalOptions options_;
  // It orders the records of several threads, and an arrival follows a record in progress.
  std::mutex mutex_;
  UndoWriter writer_;
  const UndoWriter held_writer_;
  std::optional<UndoRecorder> recorder_;
  // The value of `*options_.generation` for which `recorder_` is valid.
  uint64_t recorder_generation_ = 0;
  uint64_t call_count_ = 0;
  std::atomic<uint64_t> arrival_count_;
  // The last arrival after which a change has not awaited the release.
  std::atomic<uint64_t> unordered_arrival_count_ = 0;
  // The generation of the last mark, and the arrival of the last one that preceded its release.
  std::atomic<uint64_t> marked_generation_ = UINT64_MAX;
  std::atomic<uint64_t> marked_arrival_count_ = 0;
  // The arrival of the last mark that preceded its barrier's cut.
  std::atomic<uint64_t> uncut_arrival_count_ = 0;
  // The generation of the last mark in a moved journal.
  std::atomic<uint64_t> moved_generation_ = 0;
};

// Never destroyed: exit handlers make system calls too.
constinit UndoJournal* undo_journal = nullptr;

// Inside a split barrier, a change must follow all that any rank has made before its arrival. A
// rollback could not otherwise separate two appends to one file.
bool UndoJournal::await_release() {
  for (int poll_count = 0; !is_barrier_released(); ++poll_count) {
    if (poll_count == kMaxReleasePollCount || unordered_arrival_count_ == arrival_count_ ||
        options_.is_node_stopping()) {
      return false;
    }
    call_kernel(SYS_nanosleep, &kReleasePollInterval, nullptr);
  }
  return true;
}

void UndoJournal::update_recorder(uint64_t generation, uint64_t barrier_count) {
  if (std::exchange(recorder_generation_, generation) == generation) return;
  writer_.close_intents();
  recorder_.emplace(writer_, barrier_count);
}

uint64_t UndoJournal::begin_call(const Call& call) {
  if (call.effect == Effect::write &&
      get_descriptor_status(call.get_descriptor()).kind != DescriptorKind::file) {
    return 0;
  }
  const bool is_in_barrier = !await_release();
  options_.cut_snapshot(/*is_urgent=*/true);
  // No rollback leads to a state before the first snapshot.
  if (*options_.generation != 0 || is_in_barrier) apply_lease();
  const JournalLock lock(mutex_);
  if (is_in_barrier && unordered_arrival_count_.exchange(arrival_count_) != arrival_count_) {
    write_mark(
        arrival_count_, kUnorderedExtension,
        FixedMessage("the program called {} inside its barrier, before the release", call.name));
  }
  const uint64_t generation = *options_.generation;
  if (generation == 0) {
    mark_incomplete(FixedMessage("the program called {} before its first snapshot", call.name));
    return 0;
  }
  update_recorder(generation, arrival_count_);
  const UndoPosition position{arrival_count_ - (is_in_barrier ? 1 : 0), is_in_barrier};
  if (const auto failure = recorder_->record_call(position, call)) mark_incomplete(*failure);
  mark_moved_journal();
  if (const auto record = recorder_->take_first_record()) {
    const auto& [path, is_shared] = *record;
    replicate_mark(arrival_count_, is_shared ? kRemoteExtension : kOwnExtension,
                   FixedMessage("the program changed {}", path));
  }
  return ++call_count_;
}

void UndoJournal::cut_snapshot(const Call& call) {
  const bool is_blocking = is_blocking_lock_call(call);
  if (is_blocking && !log_state.is_detached) await_release();
  options_.cut_snapshot(/*is_urgent=*/is_blocking);
}

void UndoJournal::mark_incomplete(const FixedMessage& reason) {
  const uint64_t arrival_count = arrival_count_;
  // The release may start a snapshot, which then has no generation yet.
  const bool is_released = is_barrier_released();
  const uint64_t generation = *options_.generation;
  // Once the node has discarded the log, only a later checkpoint can be this barrier's image. That
  // has the operation, which therefore concerns only earlier snapshots.
  if (log_state.unprotected_log_number == log_state.log_number &&
      !log_state.is_stopped_for_subprocess && options_.precedes_cut(arrival_count)) {
    if (generation == marked_generation_ || arrival_count == uncut_arrival_count_) return;
    write_mark(arrival_count - 1, kIncompleteExtension, reason);
    uncut_arrival_count_ = arrival_count;
    return;
  }
  if (is_released ? generation == marked_generation_ : arrival_count == marked_arrival_count_)
    return;
  write_mark(arrival_count, kIncompleteExtension, reason);
  if (!is_released) marked_arrival_count_ = arrival_count;
  marked_generation_ = generation;
}

void UndoJournal::mark_moved_journal() {
  const auto read_status = [](const char* path, struct stat* status) {
    return call_kernel(SYS_stat, path, status);
  };
  const uint64_t generation = *options_.generation;
  if (generation == moved_generation_ ||
      !is_journal_moved(options_.held_directory.c_str(), options_.directory.c_str(), read_status)) {
    return;
  }
  check_result(
      held_writer_.write_mark(arrival_count_, kIncompleteExtension, kMovedDirectoryReason));
  moved_generation_ = generation;
}

void UndoJournal::write_mark(uint64_t barrier_count, const char* extension,
                             const FixedMessage& reason) {
  check_result(writer_.write_mark(barrier_count, extension, reason.get_text()));
  mark_moved_journal();
  replicate_mark(barrier_count, kRemoteExtension, reason);
}

void UndoJournal::replicate_mark(uint64_t barrier_count, const char* extension,
                                 const FixedMessage& reason) const {
  if (log_state.options.has_other_hosts && writer_.is_on_own_disk())
    check_result(writer_.replicate_mark(barrier_count, extension, reason.get_text(),
                                        options_.is_job_ending));
}

void UndoJournal::check_result(long result) const {
  if (result == 0) return;
  fail_replay(FixedMessage("{} is unwritable ({}), so --resume could not undo its next output",
                           options_.directory, std::strerror(static_cast<int>(-result))));
}

bool has_undo_journal() {
  return undo_journal != nullptr && !log_state.is_detached &&
         get_real_process_id() == log_state.process_id;
}

}  // namespace

void configure_undo_journal(const UndoJournalOptions& options) {
  const uint64_t arrival_count = undo_journal != nullptr ? undo_journal->get_arrival_count() : 0;
  set_undo_directory(options.directory);
  undo_journal == nullptr ? add_open_files() : load_kept_directories(options.directory);
  // A suspended thread may still refer to the previous object.
  undo_journal = new UndoJournal(options, arrival_count);
}

void record_barrier_arrival() {
  if (undo_journal != nullptr) undo_journal->record_arrival();
}

uint64_t begin_undoable_call(const Call& call) {
  if (call.treatment != Treatment::output || !has_undo_journal()) return 0;
  if (is_inside_journal || is_inside_library_heap()) {
    mark_undo_journal_incomplete(
        FixedMessage("a signal handler called {} while an undo record was written", call.name));
    return 0;
  }
  // It defers the signals of other processes and of timers, also while no log is active.
  std::optional<RecordingScope> recording_scope;
  if (is_recorded_thread) recording_scope.emplace();
  const LibraryScope scope;
  return undo_journal->begin_call(call);
}

void cut_snapshot_before_call(const Call& call) {
  if (undo_journal != nullptr && !is_replaying()) undo_journal->cut_snapshot(call);
}

void finish_undoable_call(uint64_t number, const Call& call, long result, bool is_synced) {
  if (number == 0) return;
  std::optional<RecordingScope> recording_scope;
  if (is_recorded_thread) recording_scope.emplace();
  undo_journal->finish_call(number, call, result, is_synced);
}

const char* get_undo_directory() {
  return undo_journal != nullptr ? undo_journal->get_directory().c_str() : nullptr;
}

void track_snapshot_paths(const Call& call, long result) {
  if (undo_journal != nullptr) track_used_paths(call, result);
  if (call.effect != Effect::close || !is_recorded_thread || !has_undo_journal() ||
      is_inside_journal || is_inside_library_heap())
    return;
  const RecordingScope recording_scope;
  undo_journal->write_results();
}

void accept_unlogged_outputs() { is_accepting_unlogged_outputs = true; }

bool accepts_unlogged_outputs() { return is_accepting_unlogged_outputs; }

void mark_undo_journal_incomplete(const FixedMessage& reason) {
  if (!has_undo_journal()) return;
  undo_journal->apply_lease();
  undo_journal->mark_incomplete(reason);
}

}  // namespace tidemark
