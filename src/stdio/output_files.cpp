#include "stdio/output_files.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <random>
#include <thread>

#include "common/files.h"
#include "stdio/process_token.h"

namespace tidemark {
namespace {

using Clock = std::chrono::steady_clock;

constexpr size_t kMaxQueuedBytes = size_t{4} << 20;
// The approximate memory of a task, which limits the number of short texts in the queue.
constexpr size_t kTaskSizeBytes = 128;
// This bounds the rate of syncs that no rank waits for, and the delay of `tidemark output`.
constexpr std::chrono::milliseconds kPublicationInterval{200};

// Returns the text between the file's last newline and `end_offset`. It is empty if a reader does
// not wait for the end of that line; see LineMerger.
std::string read_incomplete_line(const std::string& path, uint64_t end_offset) {
  const FileDescriptor file(
      check_system_call(::open(path.c_str(), O_RDONLY | O_NOFOLLOW | O_CLOEXEC), path));
  for (uint64_t max_size = 4096; max_size <= LineMerger::kMaxLineSize; max_size *= 16) {
    std::string text(std::min(max_size, end_offset), '\0');
    const auto offset = static_cast<off_t>(end_offset - text.size());
    if (check_system_call(::pread(file.get(), text.data(), text.size(), offset), path) !=
        std::ssize(text)) {
      throw std::runtime_error(fmt::format("{} has fewer than {} bytes", path, end_offset));
    }
    const size_t position = text.find_last_of("\n\r\b");
    if (position != std::string::npos)
      return text[position] == '\n' ? text.substr(position + 1) : "";
    if (offset == 0) return text;
  }
  return "";
}

// The calls on the file system, for one thread. The functions throw std::exception.
class DirectoryWriter {
 public:
  explicit DirectoryWriter(const OutputFiles::Options& options)
      : run_directory_(std::filesystem::absolute(options.run_directory)),
        index_name_(fmt::format("node-{}.{:08x}", to_index(options.node), std::random_device()())),
        is_durable_(options.is_durable) {}

  bool has_process_tokens(const std::map<NodeId, uint64_t>& incarnations) const {
    revalidate_directory(run_directory_);
    return std::ranges::all_of(incarnations, [&](const auto& entry) {
      return has_process_token(run_directory_, entry.first, entry.second);
    });
  }

  void open_job(uint64_t job_id) {
    const std::string name = fmt::format("{}{:016x}", kOutputDirectoryPrefix, job_id);
    directory_ = run_directory_ / name;
    streams_.clear();
    const std::filesystem::path index_directory = directory_ / kIndexDirectoryName;
    std::filesystem::create_directories(run_directory_);
    // The next call reports an error.
    ::mkdir(directory_.c_str(), S_IRWXU);
    std::filesystem::create_directories(index_directory);
    // The link is a convenience. A file of the user with its name stays.
    const std::filesystem::path link = run_directory_ / kOutputLinkName;
    std::error_code ignored_error;
    if (std::filesystem::read_symlink(link, ignored_error)
            .string()
            .starts_with(kOutputDirectoryPrefix) &&
        !std::filesystem::equivalent(link, directory_, ignored_error)) {
      std::filesystem::remove(link, ignored_error);
    }
    std::filesystem::create_directory_symlink(name, link, ignored_error);
  }

  void open_stream(const StreamWriter& writer, uint64_t start_offset) {
    streams_[writer].size_bytes = start_offset;
    has_changes_ = true;
  }

  bool has_earlier_output(const StreamWriter& writer, uint64_t start_offset) const {
    return std::ranges::any_of(read_indexes(directory_), [&](const StoredStream& earlier) {
      if (earlier.writer.incarnation >= writer.incarnation) return false;
      if (start_offset == 0) return earlier.writer.stream.rank == writer.stream.rank;
      return earlier.writer.stream == writer.stream && earlier.writer.is_numbered &&
             earlier.size_bytes >= start_offset;
    });
  }

  void write_text_at(const StreamWriter& writer, uint64_t offset, std::string_view text) {
    Stream& stream = streams_[writer];
    if (!writer.is_numbered) offset = stream.size_bytes;
    const std::string path = directory_ / writer.get_file_name();
    if (stream.file.get() < 0) {
      // The output was meant for the user's terminal, so the file is private.
      stream.file = open_own_file(path);
      const off_t size = ::lseek(stream.file.get(), 0, SEEK_END);
      if (std::cmp_less(size, offset))
        throw std::runtime_error(fmt::format("{} has {} bytes instead of {}", path, size, offset));
    }
    check_system_call(::lseek(stream.file.get(), static_cast<off_t>(offset), SEEK_SET), path);
    write_text(stream.file.get(), text, path);
    stream.size_bytes = offset + text.size();
    has_changes_ = has_new_text_ = true;
  }

  void finish_stream(const StreamWriter& writer) {
    // Only a restarted rank can end before the end of its file.
    if (writer.incarnation == writer.stream.first_incarnation) return;
    truncate_stream(writer);
  }

  void store_resumed_line(const StreamWriter& writer, std::string_view line) {
    streams_[writer].resumed_size_bytes = line.size();
    write_text_at(writer, 0, line);
  }

  void clear_cuts() {
    for (auto& [writer, stream] : streams_) stream.cut_line_size = 0;
  }

  std::string cut_stream(const StreamWriter& writer, uint64_t end_offset) {
    Stream& stream = streams_[writer];
    stream.cut_offset = end_offset;
    stream.cut_line_size = 0;
    std::string line = read_incomplete_line(directory_ / writer.get_file_name(), end_offset);
    stream.cut_line_size = line.size();
    return line;
  }

  void stop_streams() {
    for (auto& [writer, stream] : streams_) {
      if (stream.cut_line_size == 0 || stream.cut_offset != stream.size_bytes) continue;
      stream.size_bytes -= stream.cut_line_size;
      stream.is_stopped = true;
      truncate_stream(writer);
    }
  }

  void truncate_stream(const StreamWriter& writer) {
    Stream& stream = streams_[writer];
    stream.is_finished = has_changes_ = true;
    const std::filesystem::path path = directory_ / writer.get_file_name();
    if (std::filesystem::exists(path) && std::filesystem::file_size(path) > stream.size_bytes)
      check_system_call(
          ::ftruncate(open_own_file(path).get(), static_cast<off_t>(stream.size_bytes)), path);
  }

  bool has_changes() const { return has_changes_; }
  // Whether text has been written since the last publish_streams() that has succeeded.
  bool has_new_text() const { return has_new_text_; }
  uint64_t get_size_bytes(const StreamWriter& writer) const {
    return streams_.contains(writer) ? streams_.at(writer).size_bytes : 0;
  }

  std::vector<StoredStream> publish_streams() {
    has_changes_ = false;
    std::vector<StoredStream> entries;
    for (auto& [writer, stream] : streams_) {
      entries.push_back({writer, stream.size_bytes, stream.is_finished, stream.is_stopped,
                         stream.resumed_size_bytes});
      const FileDescriptor file = std::move(stream.file);
      if (file.get() < 0) continue;
      // A network file system also reports write errors to close().
      check_system_call(is_durable_ ? ::fdatasync(file.get()) : ::close(::dup(file.get())),
                        (directory_ / writer.get_file_name()).string());
    }
    publish_index(directory_, index_name_, entries, is_durable_);
    has_new_text_ = false;
    return entries;
  }

 private:
  struct Stream {
    // It is open from a write until the next publication.
    FileDescriptor file;
    uint64_t size_bytes = 0;
    bool is_finished = false;
    bool is_stopped = false;
    uint64_t resumed_size_bytes = 0;
    // The line of the last cut ends at this offset.
    uint64_t cut_offset = 0;
    uint64_t cut_line_size = 0;
  };

  const std::filesystem::path run_directory_;
  const std::string index_name_;
  const bool is_durable_;
  std::filesystem::path directory_;
  std::map<StreamWriter, Stream> streams_;
  bool has_changes_ = false;
  bool has_new_text_ = false;
};

}  // namespace

class OutputFiles::State {
 public:
  struct Task {
    std::function<void()> function;
    // A task without text may fail: a job that prints nothing does not need the directory.
    size_t text_size = 0;
  };

  explicit State(const Options& options) : on_progress(options.on_progress), directory(options) {}

  void add_task(Task task) {
    std::unique_lock lock(mutex);
    if (task.text_size != 0) {
      condition.wait(lock, [&] { return queued_bytes < kMaxQueuedBytes || !error.empty(); });
      if (!error.empty()) return;
      ++unpublished_text_count;
    }
    queued_bytes += task.text_size + kTaskSizeBytes;
    tasks.push_back(std::move(task));
    condition.notify_all();
  }

  void run_tasks() {
    std::unique_lock lock(mutex);
    while (!is_stopped) {
      if (is_publication_due()) {
        publish_streams(lock);
      } else if (!tasks.empty()) {
        run_next_task(lock);
      } else if (directory.has_changes()) {
        condition.wait_until(lock, publication_time);
      } else {
        condition.wait(lock);
      }
    }
  }

  // The mutex guards the public members other than `directory`, which belongs to the thread.
  std::mutex mutex;
  std::condition_variable condition;
  std::function<void()> on_progress;
  std::map<StreamWriter, Progress> progress;
  std::map<StreamWriter, uint64_t> requested_offsets;
  // The request number and the result of each writer's last cut.
  std::map<StreamWriter, std::pair<uint64_t, std::optional<std::string>>> cuts;
  std::string error;
  uint64_t completed_call_count = 0;
  size_t unpublished_text_count = 0;
  bool is_flushing = false;
  bool is_shared = true;
  bool is_stopped = false;
  std::optional<uint64_t> job_id;
  DirectoryWriter directory;

  void report_progress() const {
    if (!is_stopped && on_progress) on_progress();
  }

  bool is_idle() const { return queued_bytes == 0 && !has_unpublished_changes; }

 private:
  bool is_publication_due() const {
    if (!directory.has_changes()) return false;
    if (Clock::now() >= publication_time) return true;
    return tasks.empty() &&
           (is_flushing || std::ranges::any_of(requested_offsets, [&](const auto& request) {
              return directory.get_size_bytes(request.first) >= request.second;
            }));
  }

  // Returns the message of an exception, or "".
  std::string call_unlocked(std::unique_lock<std::mutex>& lock,
                            const std::function<void()>& function) {
    std::string message;
    lock.unlock();
    try {
      function();
    } catch (const std::exception& exception) {
      message = exception.what();
    }
    lock.lock();
    ++completed_call_count;
    has_unpublished_changes = directory.has_changes();
    condition.notify_all();
    return message;
  }

  void run_next_task(std::unique_lock<std::mutex>& lock) {
    const Task task = std::move(tasks.front());
    tasks.pop_front();
    const std::string message = call_unlocked(lock, task.function);
    queued_bytes -= task.text_size + kTaskSizeBytes;
    if (task.text_size == 0) return;
    ++written_text_count;
    if (message.empty() || !error.empty()) return;
    error = message;
    report_progress();
  }

  void publish_streams(std::unique_lock<std::mutex>& lock) {
    std::vector<StoredStream> streams;
    const std::string message = call_unlocked(lock, [&] { streams = directory.publish_streams(); });
    publication_time = Clock::now() + kPublicationInterval;
    if (error.empty() && directory.has_new_text()) error = message;
    unpublished_text_count -= std::exchange(written_text_count, 0);
    for (const StoredStream& stream : streams) {
      progress[stream.writer].stored_offset = stream.size_bytes;
    }
    std::erase_if(requested_offsets, [&](const auto& request) {
      return progress[request.first].stored_offset >= request.second;
    });
    report_progress();
  }

  std::deque<Task> tasks;
  size_t queued_bytes = 0;
  size_t written_text_count = 0;
  bool has_unpublished_changes = false;
  Clock::time_point publication_time;
};

OutputFiles::OutputFiles(Options options) : state_(std::make_shared<State>(options)) {
  std::thread([state = state_] { state->run_tasks(); }).detach();
}

OutputFiles::~OutputFiles() {
  const std::scoped_lock lock(state_->mutex);
  state_->is_stopped = true;
  state_->condition.notify_all();
}

void OutputFiles::open_job(uint64_t job_id, std::map<NodeId, uint64_t> peers,
                           std::function<void()> on_unshared_directory) {
  {
    const std::scoped_lock lock(state_->mutex);
    if (std::exchange(state_->job_id, job_id) == job_id) return;
  }
  state_->add_task({[state = state_.get(), job_id] { state->directory.open_job(job_id); }});
  state_->add_task({[state = state_.get(), peers = std::move(peers),
                     on_unshared_directory = std::move(on_unshared_directory)] {
    const bool is_shared = state->directory.has_process_tokens(peers);
    const std::scoped_lock lock(state->mutex);
    state->is_shared = is_shared;
    if (!is_shared && !state->is_stopped) on_unshared_directory();
  }});
}

void OutputFiles::open_stream(const StreamWriter& writer, uint64_t start_offset) {
  state_->add_task({[state = state_.get(), writer, start_offset] {
    bool has_earlier_output = false;
    try {
      has_earlier_output =
          writer.incarnation != 0 && state->directory.has_earlier_output(writer, start_offset);
    } catch (const std::exception& error) {
      spdlog::warn("reading the job's stored output: {}", error.what());
    }
    // An index must not list bytes that the directory lacks.
    state->directory.open_stream(writer, has_earlier_output ? start_offset : 0);
    const std::scoped_lock lock(state->mutex);
    state->progress[writer] = {start_offset, has_earlier_output};
    state->report_progress();
  }});
}

void OutputFiles::store_text(const StreamWriter& writer, uint64_t offset, std::string text) {
  const size_t size = text.size();
  state_->add_task({[state = state_.get(), writer, offset, text = std::move(text)] {
                      state->directory.write_text_at(writer, offset, text);
                    },
                    size});
}

void OutputFiles::finish_stream(const StreamWriter& writer) {
  state_->add_task({[state = state_.get(), writer] { state->directory.finish_stream(writer); }});
}

void OutputFiles::store_resumed_line(const StreamWriter& writer, std::string line) {
  const size_t size = line.size();
  state_->add_task({[state = state_.get(), writer, line = std::move(line)] {
                      state->directory.store_resumed_line(writer, line);
                    },
                    size});
}

void OutputFiles::clear_cuts() {
  state_->add_task({[state = state_.get()] { state->directory.clear_cuts(); }});
}

void OutputFiles::cut_stream(const StreamWriter& writer, uint64_t end_offset) {
  std::unique_lock lock(state_->mutex);
  auto& cut = state_->cuts[writer];
  cut = {cut.first + 1, std::nullopt};
  const uint64_t number = cut.first;
  lock.unlock();
  state_->add_task({[state = state_.get(), writer, end_offset, number] {
    std::string line;
    try {
      line = state->directory.cut_stream(writer, end_offset);
    } catch (const std::exception& error) {
      // The line then stays in this job's file.
      spdlog::warn("reading the job's stored output: {}", error.what());
    }
    const std::scoped_lock task_lock(state->mutex);
    if (state->cuts.at(writer).first == number) state->cuts.at(writer).second = std::move(line);
    state->report_progress();
  }});
}

std::optional<std::string> OutputFiles::find_cut_line(const StreamWriter& writer) const {
  const std::scoped_lock lock(state_->mutex);
  return state_->error.empty() ? state_->cuts[writer].second : "";
}

void OutputFiles::stop_streams() {
  state_->add_task({[state = state_.get()] { state->directory.stop_streams(); }});
}

void OutputFiles::request_storage(const StreamWriter& writer, uint64_t end_offset) {
  const std::scoped_lock lock(state_->mutex);
  state_->requested_offsets[writer] = end_offset;
  state_->condition.notify_all();
}

void OutputFiles::flush_text(std::chrono::milliseconds timeout) {
  State& state = *state_;
  std::unique_lock lock(state.mutex);
  state.is_flushing = true;
  state.condition.notify_all();
  while (!state.is_idle() && state.error.empty()) {
    const uint64_t call_count = state.completed_call_count;
    if (state.condition.wait_for(lock, timeout,
                                 [&] { return state.completed_call_count != call_count; })) {
      continue;
    }
    if (state.unpublished_text_count != 0)
      state.error = fmt::format("the run directory has not responded for {} ms", timeout.count());
    state.condition.notify_all();
    return;
  }
}

OutputFiles::Progress OutputFiles::get_progress(const StreamWriter& writer) const {
  const std::scoped_lock lock(state_->mutex);
  Progress progress = state_->progress[writer];
  if (!state_->error.empty()) progress.stored_offset = UINT64_MAX;
  return progress;
}

bool OutputFiles::is_directory_shared() const {
  const std::scoped_lock lock(state_->mutex);
  return state_->is_shared;
}

std::string OutputFiles::get_error() const {
  const std::scoped_lock lock(state_->mutex);
  return state_->error;
}

}  // namespace tidemark
