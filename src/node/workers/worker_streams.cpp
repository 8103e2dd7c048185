#include "node/workers/worker_streams.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <filesystem>

#include "channel/program_pipes.h"
#include "common/memory_budget.h"
#include "node/workers/move_requirements.h"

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
                             std::function<void(const std::string&)> on_input_error,
                             std::function<void(const std::string&)> on_unverified_result)
    : forwarder_(output),
      start_(start),
      has_launcher_(options.send_stream_text != nullptr),
      has_replays_(options.restart.mode != RestartMode::phases),
      on_unverified_result_(std::move(on_unverified_result)) {
  using enum OutputPipe::Kind;
  const OutputPipe::Kind kind = start.replay ? replayed : original;
  const auto open_output = [&](int target) {
    Pipe pipe = create_pipe();
    worker_ends_[target] = std::move(pipe.write_end);
    auto read_end = std::make_shared<OutputPipe>(
        std::move(pipe.read_end), StreamId{rank, start.first_incarnation, target}, kind);
    output.add_pipe(read_end, start.incarnation);
    return read_end;
  };
  output_ = open_output(STDOUT_FILENO);
  error_ = open_output(STDERR_FILENO);
  if (!has_launcher_) {
    checker_.emplace(options, output, rank, start, on_unverified_result_);
    if (!start.replay) checker_->open_streams(output_->get_stream(), error_->get_stream(), {});
  }
  if (rank != Rank{0} || options.input == nullptr) return;
  if (!has_launcher_) {
    own_input_ = options.input;
    // Node 0 has the input by definition, until a process of the rank has recorded another.
    const bool is_first_node =
        options.node == NodeId{0} && start.stream_usage.input == InputDigest{};
    if (!is_first_node && !output.has_checked_process(rank, start.incarnation - 1))
      own_input_->expect_input(start.stream_usage.input);
  }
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
  entries.push_back(fmt::format("{0}={1}/{2} {4} {1}/{3} {5}", kProgramPipesVariable,
                                std::filesystem::canonical("/proc/self/fd").string(),
                                output_->get_program_descriptor(), error_->get_program_descriptor(),
                                get_inode(output_->get_program_descriptor()),
                                get_inode(error_->get_program_descriptor())));
}

void WorkerStreams::continue_snapshot_streams() {
  const StreamOffsets& first = start_.checkpoint_streams;
  const StreamOffsets& last = start_.snapshot_streams.value();
  const bool has_files = forwarder_.get_files() != nullptr;
  // The replay of the image's log repeats `skipped_size` bytes.
  const auto start_output = [&](OutputPipe& pipe, uint64_t skipped_size, const std::string& line,
                                const std::string& stored_line) {
    const uint64_t offset = (has_files ? stored_line : line).size();
    pipe.start_repetition(offset, 0, skipped_size);
    if (offset == 0) return;
    if (has_files)
      forwarder_.store_resumed_line({pipe.get_stream(), start_.incarnation}, stored_line);
    forwarder_.add_stream_text({.stream = pipe.get_stream(),
                                .offset = offset - line.size(),
                                .text = line,
                                .is_cut = true});
  };
  const auto [stored_output, stored_error] =
      last.stored_lines.value_or(std::pair(last.unwritten_output, last.unwritten_error));
  if (checker_) checker_->open_streams(output_->get_stream(), error_->get_stream(), {});
  start_output(*output_,
               subtract_saturating(last.output + last.unwritten_output.size(),
                                   first.output + first.unwritten_output.size()),
               last.unwritten_output, stored_output);
  start_output(*error_,
               subtract_saturating(last.error + last.unwritten_error.size(),
                                   first.error + first.unwritten_error.size()),
               last.unwritten_error, stored_error);
}

void WorkerStreams::for_each_cut_stream(
    const std::function<void(const StreamId&, uint64_t)>& function) const {
  const StreamOffsets& offsets = cut_offsets_.value();
  if (offsets.output != 0) function(output_->get_stream(), offsets.output);
  if (offsets.error != 0) function(error_->get_stream(), offsets.error);
}

void WorkerStreams::begin_cut() {
  cut_offsets_ = get_offsets();
  for_each_cut_stream([this](const StreamId& stream, uint64_t offset) {
    forwarder_.get_deliveries().clear_cut(stream);
    forwarder_.add_stream_text({.stream = stream, .offset = offset, .is_cut = true});
    if (OutputFiles* const files = forwarder_.get_files())
      files->cut_stream({stream, start_.incarnation}, offset);
  });
}

void WorkerStreams::end_cut() {
  if (!cut_offsets_) return;
  for_each_cut_stream([this](const StreamId& stream, uint64_t offset) {
    forwarder_.add_stream_text({stream, offset});
  });
  cut_offsets_.reset();
}

std::optional<StreamOffsets> WorkerStreams::find_cut_offsets() const {
  const OutputFiles* const files = forwarder_.get_files();
  StreamOffsets result = cut_offsets_.value();
  std::pair<std::string, std::string> stored_lines;
  bool is_complete = true;
  for_each_cut_stream([&](const StreamId& stream, uint64_t offset) {
    auto line = forwarder_.get_deliveries().find_cut_line(stream, offset);
    auto stored_line = files != nullptr ? files->find_cut_line({stream, start_.incarnation}) : line;
    is_complete &= line && stored_line;
    if (!line || !stored_line) return;
    if (!forwarder_.is_copying()) line = stored_line;
    if (stored_line->size() < line->size()) stored_line = line;
    const bool is_output = stream.target == STDOUT_FILENO;
    (is_output ? result.output : result.error) -= line->size();
    (is_output ? result.unwritten_output : result.unwritten_error) = std::move(*line);
    (is_output ? stored_lines.first : stored_lines.second) = std::move(*stored_line);
  });
  if (files != nullptr) result.stored_lines = std::move(stored_lines);
  return is_complete ? std::optional(std::move(result)) : std::nullopt;
}

void WorkerStreams::check_output() {
  if (checker_) return checker_->check_output();
  const std::string error = forwarder_.get_deliveries().get_error();
  if (!error.empty() && !std::exchange(has_reported_launcher_error_, true))
    on_unverified_result_(error);
}

void WorkerStreams::start_repetition() {
  if (start_.snapshot_streams) return continue_snapshot_streams();
  if (input_) seek_input(start_.logged_streams.input);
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
  if (checker_) checker_->open_streams(output_->get_stream(), error_->get_stream(), get_offsets());
}

StreamOffsets WorkerStreams::get_offsets() const {
  return {input_ ? input_->get_offset() - count_unread_bytes(input_read_end_.get()) : 0,
          output_->get_end_offset(), error_->get_end_offset()};
}

bool WorkerStreams::are_unused_since(const StreamOffsets& offsets, pid_t process_id,
                                     const std::string& unused_pipe_name) const {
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
           (!target.empty() && target == unused_pipe_name) ||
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

std::optional<StreamUsage> WorkerStreams::record_request(const WorkerRequest& request) {
  if (checker_) {
    check_input();
    checker_->record_request(request, [this] { return get_offsets(); });
  }
  if (!std::holds_alternative<InitializeRequest>(request) &&
      !std::holds_alternative<OutputRequest>(request) &&
      !std::holds_alternative<CheckpointRequest>(request) &&
      !std::holds_alternative<CommitRequest>(request)) {
    return std::nullopt;
  }
  return take_changed_usage();
}

void WorkerStreams::set_sample_output(SampleOutput output) {
  sample_output_ = std::move(output);
  if (!sample_output_.path.empty() && !std::exchange(has_reported_sample_, true))
    sample_host_id_ = identify_parent_directory("/");
}

std::optional<StreamUsage> WorkerStreams::take_changed_usage() {
  StreamUsage usage = checker_ ? checker_->get_usage() : replicated_usage_;
  if (checker_ && own_input_ != nullptr) usage.input = own_input_->get_digest();
  usage.phase_outputs = phase_outputs_;
  usage.sample_output = sample_output_;
  usage.sample_host_id = sample_host_id_;
  if (std::exchange(replicated_usage_, usage) == usage) return std::nullopt;
  return usage;
}

std::optional<StreamUsage> WorkerStreams::record_exit() {
  if (!checker_) return std::nullopt;
  check_input();
  checker_->record_exit(get_offsets());
  // The files of a shared run directory have all the rank's output by now.
  StreamUsage usage = replicated_usage_;
  usage.has_printed = !checker_->can_move();
  if (usage == replicated_usage_) return std::nullopt;
  return usage;
}

void WorkerStreams::check_input() {
  if (own_input_ == nullptr || has_reported_input_ || !own_input_->get_comparison_limit()) return;
  if (!input_->has_exceeded_comparison_limit(get_offsets().input)) return;
  has_reported_input_ = true;
  on_unverified_result_(fmt::format(
      "it reads the standard input of another node, of which only {} bytes could be compared; "
      "redirect a file instead of a pipe",
      own_input_->get_comparison_limit().value_or(0)));
}

bool WorkerStreams::has_open_own_input() const {
  return input_ && input_->get_offset() != 0 && own_input_ != nullptr &&
         !own_input_->get_digest().has_ended;
}

bool WorkerStreams::has_unreplicated_input() const {
  return (input_ && input_->get_offset() > kReplicatedInputSize) || has_open_own_input();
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

StreamOffsets WorkerStreams::record_checkpoint() {
  StreamOffsets offsets = get_offsets();
  const auto take_line = [this](OutputPipe& pipe, uint64_t& offset) {
    std::string line = forwarder_.get_deliveries().get_incomplete_line(
        pipe.get_stream(), pipe.get_min_offset(), offset);
    offset -= line.size();
    return line;
  };
  offsets.unwritten_output = take_line(*output_, offsets.output);
  offsets.unwritten_error = take_line(*error_, offsets.error);
  return offsets;
}

StreamOffsets WorkerStreams::finish_output() {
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
