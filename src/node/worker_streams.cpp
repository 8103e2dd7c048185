#include "node/worker_streams.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <filesystem>

#include "channel/program_pipes.h"
#include "channel/setup_append.h"
#include "node/output_guard.h"

namespace tidemark {
namespace {

ino_t get_inode(int descriptor) {
  struct stat status {};
  ::fstat(descriptor, &status);
  return status.st_ino;
}

}  // namespace

WorkerStreams::WorkerStreams(asio::io_context& io_context, const NodeOptions& options,
                             OutputForwarder& output, Rank rank, const WorkerStart& start,
                             std::function<void(const std::string&)> on_input_error)
    : forwarder_(output),
      start_(start),
      has_launcher_(options.send_stream_text != nullptr),
      has_replays_(options.restart.mode != RestartMode::phases) {
  using enum OutputPipe::Kind;
  const OutputPipe::Kind kind = start.replay ? replayed : original;
  // Without a call log, output after tdm_init_worker is no effect, and would count as the setup's.
  const uint32_t setup_incarnation =
      has_replays_ ? start.setup_incarnation : start.first_incarnation;
  const auto open_output = [&](int target) {
    Pipe pipe = create_pipe();
    worker_ends_[target] = std::move(pipe.write_end);
    auto read_end = std::make_shared<OutputPipe>(
        std::move(pipe.read_end),
        StreamId{rank, start.first_incarnation, target, setup_incarnation}, kind);
    output.add_pipe(read_end);
    return read_end;
  };
  output_ = open_output(STDOUT_FILENO);
  error_ = open_output(STDERR_FILENO);
  setup_pipe_ = std::make_shared<SetupPipe>(io_context, output, output_->get_stream());
  setup_pipe_->forward_records();
  if (rank != Rank{0} || options.input == nullptr) return;
  Pipe pipe = create_pipe();
  start_input_ = [this, &io_context, cache = options.input, on_error = std::move(on_input_error)](
                     FileDescriptor write_end, uint64_t offset) {
    input_ = std::make_unique<InputPipeWriter>(io_context, *cache, std::move(write_end), on_error,
                                               offset);
  };
  start_input_(std::move(pipe.write_end), 0);
  input_read_end_ = FileDescriptor(check_system_call(
      ::fcntl(pipe.read_end.get(), F_DUPFD_CLOEXEC, 0), "duplicating a descriptor"));
  worker_ends_[STDIN_FILENO] = std::move(pipe.read_end);
}

WorkerStreams::~WorkerStreams() {
  if (!has_finished_) send_filter_event(FilterEvent::program_failed);
  resolve_shadow_files(guard_table_.get(), ShadowPhase::exited);
  for (const auto& pipe : {output_, error_}) {
    forwarder_.suspend_stream(pipe->get_stream());
    // No other process will write the incomplete line.
    if (!has_replays_ && !has_launcher_)
      forwarder_.finish_stream(pipe->get_stream(), pipe->get_end_offset());
  }
}

void WorkerStreams::seek_input(uint64_t offset) {
  // The first write end is closed if the whole input has fitted into the pipe.
  const std::string path = fmt::format("/proc/self/fd/{}", input_read_end_.get());
  FileDescriptor pipe(check_system_call(::open(path.c_str(), O_RDWR | O_NONBLOCK | O_CLOEXEC),
                                        "reopening the standard input"));
  input_.reset();
  std::array<char, 65536> buffer;
  while (::read(pipe.get(), buffer.data(), buffer.size()) > 0) {
  }
  start_input_(std::move(pipe), offset);
}

void WorkerStreams::add_environment_entries(std::vector<std::string>& entries) const {
  entries.push_back(
      fmt::format("{}={} {} {}", kPipeInodesVariable, get_inode(input_read_end_.get()),
                  get_inode(output_->get_descriptor()), get_inode(error_->get_descriptor())));
  entries.push_back(fmt::format(
      "{}={}/{} {}", kSetupPipeVariable, std::filesystem::canonical("/proc/self/fd").string(),
      setup_pipe_->get_descriptor(), get_inode(setup_pipe_->get_descriptor())));
  entries.push_back(fmt::format("{0}={1}/{2} {4} {1}/{3} {5}", kProgramPipesVariable,
                                std::filesystem::canonical("/proc/self/fd").string(),
                                output_->get_program_descriptor(), error_->get_program_descriptor(),
                                get_inode(output_->get_program_descriptor()),
                                get_inode(error_->get_program_descriptor())));
}

void WorkerStreams::record_filters(pid_t process_id) {
  // For a program that prints before its first checkpoint.
  if (!start_.replay) transcript_origin_ = get_offsets();
  filters_.record_pipes(
      process_id,
      {get_inode(output_->get_descriptor()), get_inode(error_->get_descriptor()),
       get_inode(output_->get_program_descriptor()), get_inode(error_->get_program_descriptor())});
  check_filter_files();
}

bool WorkerStreams::is_continued_file(const OutputFilters::File& file) const {
  return file.is_appended && !is_recreated_by_wrapper(guard_table_.get(), file.path);
}

void WorkerStreams::send_filter_event(FilterEvent event) {
  if (filters_.has_pipes())
    forwarder_.add_stream_text({.stream = output_->get_stream(), .filter_event = event});
}

void WorkerStreams::record_finalization() {
  check_filter_files();
  send_filter_event(FilterEvent::program_finalized);
}

void WorkerStreams::check_filter_files() {
  resolve_shadow_files(guard_table_.get(), ShadowPhase::running);
  if (!lacks_filter_input_ && !repeats_filter_input_) return;
  for (const OutputFilters::File& file : filters_.list_files()) {
    const bool is_continued = is_continued_file(file);
    const bool is_damaged =
        is_continued ? repeats_filter_input_ && file.size != 0 : lacks_filter_input_;
    if (!checked_paths_.insert(file.path).second || !is_damaged) continue;
    if (!appended_file_sizes_.contains(file.path)) report_filter_file(file.path, is_continued);
  }
}

void WorkerStreams::report_filter_file(const std::string& path, bool has_repetition) {
  forwarder_.add_stream_text(
      {.stream = output_->get_stream(),
       .error = fmt::format("{}, which a filter of rank {} writes, {} output from before the "
                            "rank's restart",
                            path, to_index(output_->get_stream().rank),
                            has_repetition ? "repeats" : "lacks")});
}

bool WorkerStreams::can_restart_filters() const {
  return !has_filter_input_gap_ &&
         std::ranges::none_of(filters_.list_files(), &OutputFilters::File::is_appended);
}

void WorkerStreams::start_repetition(const ReplayStarted& report, pid_t process_id) {
  if (input_ && !report.is_input_from_wrapper) seek_input(start_.logged_streams.input);
  resolve_shadow_files(guard_table_.get(),
                       has_filter_input_gap_ || report.repeats_filter_input
                           ? ShadowPhase::restore_with_filter_input
                           : ShadowPhase::restore,
                       follows_epilogue_);
  record_filters(process_id);
  mark_filter_pipes(guard_table_.get(), filters_);
  lacks_filter_input_ = has_filter_input_gap_;
  repeats_filter_input_ = report.repeats_filter_input;
  for (const OutputFilters::File& file : filters_.list_files()) {
    if (repeats_filter_input_ && file.size != 0 && is_continued_file(file))
      appended_file_sizes_[file.path] = file.size;
  }
  check_filter_files();
  for (const auto& pipe : {output_, error_}) {
    if (lacks_filter_input_ && filters_.is_filter_output(get_inode(pipe->get_descriptor()))) {
      forwarder_.add_stream_text({.stream = pipe->get_stream(), .requires_overlap = true});
    }
  }
  if (repeats_filter_input_ && !lacks_filter_input_ &&
      !filters_.has_background_writer(get_inode(output_->get_descriptor()), process_id)) {
    if (report.has_error_output && filters_.is_program_output(get_inode(output_->get_descriptor())))
      send_filter_event(FilterEvent::filter_bypassed);
    send_filter_event(FilterEvent::repetition_started);
  }
  const StreamOffsets printed = has_launcher_ ? StreamOffsets{} : start_.logged_streams;
  const auto start_output = [this](OutputPipe& pipe, uint64_t offset,
                                   const std::string& unwritten_text, uint64_t printed_offset) {
    const uint64_t end_offset = offset + unwritten_text.size();
    const uint64_t first_offset = std::max(offset, printed_offset);
    pipe.start_repetition(end_offset, first_offset);
    if (first_offset >= end_offset) return;
    forwarder_.add_stream_text(
        {pipe.get_stream(), first_offset, unwritten_text.substr(first_offset - offset)});
  };
  const StreamOffsets& checkpoint = start_.checkpoint_streams;
  start_output(*output_, checkpoint.output, checkpoint.unwritten_output, printed.output);
  start_output(*error_, checkpoint.error, checkpoint.unwritten_error, printed.error);
}

StreamOffsets WorkerStreams::get_offsets() const {
  return {input_ ? input_->get_offset() - count_unread_bytes(input_read_end_.get()) : 0,
          output_->get_end_offset(), error_->get_end_offset()};
}

bool WorkerStreams::are_unused_since(const StreamOffsets& offsets, pid_t process_id) const {
  const auto is_known = [&](int descriptor) {
    const std::string path = fmt::format("/proc/{}/fd/{}", process_id, descriptor);
    std::error_code error;
    const std::string target = std::filesystem::read_symlink(path, error);
    const auto is_pipe = [&](int node_descriptor) {
      return target == fmt::format("pipe:[{}]", get_inode(node_descriptor));
    };
    return is_pipe(input_read_end_.get()) || is_pipe(output_->get_descriptor()) ||
           is_pipe(error_->get_descriptor()) || is_pipe(output_->get_program_descriptor()) ||
           is_pipe(error_->get_program_descriptor()) || target == "/dev/null" ||
           std::filesystem::is_regular_file(path, error);
  };
  const StreamOffsets current = get_offsets();
  return current.input == offsets.input && current.output == offsets.output &&
         current.error == offsets.error &&
         std::ranges::all_of(std::array{STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}, is_known);
}

bool WorkerStreams::is_delivered(const StreamOffsets& offsets) const {
  const auto is_pipe_delivered = [this](OutputPipe& pipe, uint64_t offset) {
    return offset <= pipe.get_min_offset() ||
           offset <= forwarder_.get_deliveries().get_progress(pipe.get_stream()).end_offset;
  };
  return is_pipe_delivered(*output_, offsets.output) && is_pipe_delivered(*error_, offsets.error);
}

StreamOffsets WorkerStreams::get_delivered_offsets() const {
  const auto limit_offset = [this](OutputPipe& pipe, uint64_t& offset) {
    const uint64_t written_offset =
        forwarder_.get_deliveries().get_progress(pipe.get_stream()).written_offset;
    offset = std::min(offset, std::max(pipe.get_min_offset(), written_offset));
  };
  StreamOffsets offsets = get_offsets();
  limit_offset(*output_, offsets.output);
  limit_offset(*error_, offsets.error);
  return offsets;
}

StreamOffsets WorkerStreams::record_checkpoint(std::optional<uint64_t> output_transcript_size) {
  resolve_shadow_files(guard_table_.get(), ShadowPhase::running);
  const auto take_line = [this](OutputPipe& pipe, uint64_t& offset) {
    std::string line = forwarder_.get_deliveries().get_incomplete_line(
        pipe.get_stream(), pipe.get_min_offset(), offset);
    offset -= line.size();
    return line;
  };
  StreamOffsets offsets = get_offsets();
  offsets.unwritten_output = take_line(*output_, offsets.output);
  offsets.unwritten_error = take_line(*error_, offsets.error);
  if (!output_transcript_size) return offsets;
  if (*output_transcript_size == 0) transcript_origin_ = offsets;
  offsets.output = transcript_origin_.output;
  offsets.unwritten_output = transcript_origin_.unwritten_output;
  return offsets;
}

StreamOffsets WorkerStreams::finish_output() {
  has_finished_ = true;
  // The filters have flushed their buffers.
  for (const auto& [path, size] : appended_file_sizes_) {
    std::error_code error;
    if (std::filesystem::file_size(path, error) != size)
      report_filter_file(path, /*has_repetition=*/true);
  }
  for (const std::string& path : list_stale_reads(guard_table_.get())) {
    forwarder_.add_stream_text(
        {.stream = output_->get_stream(),
         .error = fmt::format("the repeated wrapper of rank {} has read {}, which has its contents "
                              "from before the restart instead of those that the wrapper wrote",
                              to_index(output_->get_stream().rank), path)});
  }
  StreamOffsets offsets = get_offsets();
  forwarder_.finish_stream(output_->get_stream(), offsets.output);
  forwarder_.finish_stream(error_->get_stream(), offsets.error);
  return offsets;
}

bool WorkerStreams::is_output_finished(const StreamOffsets& end_offsets) const {
  const auto is_pipe_finished = [this](const OutputPipe& pipe, uint64_t end_offset) {
    const DeliveryTracker::Progress progress =
        forwarder_.get_deliveries().get_progress(pipe.get_stream());
    return has_launcher_ ? progress.end_offset > end_offset
                         : progress.written_offset == progress.end_offset;
  };
  return is_pipe_finished(*output_, end_offsets.output) &&
         is_pipe_finished(*error_, end_offsets.error);
}

}  // namespace tidemark
