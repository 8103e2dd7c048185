#include "node/wrappers/wrapper_monitor.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/ioctl.h>
#include <sys/wait.h>

#include <algorithm>
#include <thread>

#include "channel/replay_messages.h"
#include "common/detached_task.h"
#include "node/wrappers/restore_prefix.h"
#include "restart/image/process_image.h"

namespace tidemark {
namespace {

using namespace std::chrono_literals;

constexpr auto kMinPollInterval = 200us;
constexpr auto kMaxPollInterval = 20ms;
constexpr auto kFilterPollInterval = 10ms;
constexpr auto kFilterWarningDelay = 30s;
// A wrapper that handles a signal during its probe is surveyed again.
constexpr unsigned kMaxSurveyCount = 3;

FileDescriptor duplicate_descriptor(int descriptor) {
  return FileDescriptor(
      check_system_call(::fcntl(descriptor, F_DUPFD_CLOEXEC, 0), "duplicating a descriptor"));
}

std::string read_own_target(int descriptor) {
  return read_proc_link(::getpid(), fmt::format("fd/{}", descriptor));
}

}  // namespace

WrapperMonitor::WrapperMonitor(asio::io_context& io_context, Rank rank,
                               const RestartOptions& options, const WorkerStart& start,
                               Handlers handlers)
    : io_context_(io_context),
      rank_(rank),
      options_(options),
      is_restored_(start.replay.has_value()),
      handlers_(std::move(handlers)),
      state_(is_restored_ ? start.checkpoint_streams.wrapper.value_or(WrapperState{})
                          : WrapperState{}) {}

std::vector<FileDescriptor> WrapperMonitor::prepare_process(SubprocessOptions& process,
                                                            int checkpoint_descriptor) {
  command_ = {.words = process.command,
              .restore_prefix = resolve_restore_prefix(options_.restore_prefix, process.command),
              .mark = create_command_mark(),
              .output_pipe = read_own_target(process.descriptors.at(STDOUT_FILENO)),
              .error_pipe = read_own_target(process.descriptors.at(STDERR_FILENO))};
  std::vector<FileDescriptor> worker_ends;
  if (!is_restored_) {
    process.lock_limit = command_.mark.lock_limit;
    process.environment.push_back(command_.mark.environment_entry);
    return worker_ends;
  }
  if (!state_.is_job_executable || read_image_label(checkpoint_descriptor) == kWrappedImageLabel) {
    process.command = command_.restore_prefix;
    process.command.push_back(get_trial_program());
  }
  if (state_.tee) {
    Pipe pipe = create_pipe();
    int& output = process.descriptors.at(STDOUT_FILENO);
    tee_ = restored_tee_ = RestoredTee::create_tee(
        std::move(pipe.read_end),
        state_.tee->has_standard_output ? duplicate_descriptor(output) : FileDescriptor(),
        *state_.tee);
    output = worker_ends.emplace_back(std::move(pipe.write_end)).get();
  }
  if (state_.has_input_pipe) {
    Pipe pipe = create_pipe();
    check_system_call(::write(pipe.write_end.get(), "\n", 1), "writing to a pipe");
    input_placeholder_ = std::move(pipe.read_end);
    process.descriptors[STDIN_FILENO] = input_placeholder_.get();
  }
  return worker_ends;
}

void WrapperMonitor::start_repetition() {
  if (restored_tee_) restored_tee_->start_copy();
  if (!state_.omitted_work.empty()) {
    handlers_.on_unverified_result(
        fmt::format("its wrapper did not finish ({})", state_.omitted_work));
  }
}

void WrapperMonitor::check_streams() {
  if (restored_tee_ && state_.tee) {
    if (const std::string error = restored_tee_->get_error(); !error.empty())
      record_tee_error(error);
  }
  if (int size = 0; input_placeholder_.get() >= 0 &&
                    ::ioctl(input_placeholder_.get(), FIONREAD, &size) == 0 && size == 0) {
    input_placeholder_ = {};
    handlers_.on_unverified_result("it has read its wrapper's input pipe after a restart");
  }
}

void WrapperMonitor::record_tee_error(const std::string& error) {
  state_.tee.reset();
  if (state_.omitted_work.empty()) state_.omitted_work = error;
  // The first process's tee reports its errors itself.
  if (is_restored_) handlers_.on_unverified_result(error);
}

bool WrapperMonitor::prepare_request(const WorkerRequest& request, pid_t command_id,
                                     pid_t program_id) {
  if (task_.valid()) return false;
  if (std::holds_alternative<InitializeRequest>(request) && !is_restored_ && !is_surveyed_) {
    command_.command_id = command_id;
    command_.program_id = program_id;
    start_survey();
  } else if (std::holds_alternative<CheckpointRequest>(request) && tee_ && !is_tee_flushed_) {
    start_flush();
  }
  return !task_.valid();
}

WrapperState WrapperMonitor::record_checkpoint() {
  is_tee_flushed_ = false;
  check_streams();
  return state_;
}

void WrapperMonitor::measure_tee_output(std::function<void(std::optional<uint64_t>)> on_offset) {
  if (!tee_ || task_.valid()) return on_offset(std::nullopt);
  start_task([tee = tee_, on_offset = std::move(on_offset)]() -> Completion {
    try {
      return std::bind_front(on_offset, tee->flush_output().offset);
    } catch (const std::runtime_error&) {
      // The next checkpoint records the error.
      return std::bind_front(on_offset, std::nullopt);
    }
  });
}

bool WrapperMonitor::prepare_exit() {
  check_streams();
  if (task_.valid()) return false;
  if (is_exit_prepared_ || (filters_.is_empty() && !tee_)) return true;
  filter_warning_time_ = Clock::now() + kFilterWarningDelay;
  start_finish();
  return false;
}

void WrapperMonitor::record_kill(int wait_status) {
  // A single wrapper that was killed itself has written nothing.
  if (reporting_ancestor_.empty() || (WIFSIGNALED(wait_status) && ancestor_count_ == 1)) return;
  handlers_.on_unverified_result(fmt::format(
      "its wrapper {} has reported the kill of its program in the output", reporting_ancestor_));
}

bool WrapperMonitor::is_only_waiting() const {
  return ancestor_count_ != 0 && state_.omitted_work.empty() && filters_.is_empty() && !tee_;
}

std::string WrapperMonitor::get_move_obstacle() const {
  if (!state_.omitted_work.empty())
    return fmt::format("its wrapper would not finish ({})", state_.omitted_work);
  return state_.has_input_pipe ? "it could not read its wrapper's input pipe again" : "";
}

void WrapperMonitor::start_task(std::function<Completion()> task) {
  task_ = start_detached_task(std::move(task));
  poll_task(kMinPollInterval);
}

// The task cannot post its completion, because it may outlive the event loop.
void WrapperMonitor::poll_task(Clock::duration delay) {
  task_timer_ = std::make_shared<asio::steady_timer>(io_context_, delay);
  task_timer_->async_wait([this, delay, timer = std::weak_ptr(task_timer_)](std::error_code) {
    if (timer.expired()) return;
    if (task_.wait_for(0s) != std::future_status::ready)
      return poll_task(std::min<Clock::duration>(delay + delay / 4, kMaxPollInterval));
    task_.get()();
    // The copy outlives this object.
    if (const auto on_ready = handlers_.on_ready; !task_.valid()) on_ready();
  });
}

void WrapperMonitor::start_survey() {
  ++survey_count_;
  start_task([this, command = command_]() -> Completion {
    return [this, survey = survey_command(command)] { finish_survey(survey); };
  });
}

void WrapperMonitor::finish_survey(CommandSurvey survey) {
  filters_ = std::move(survey.filters);
  is_surveyed_ = true;
  if (options_.mode != RestartMode::automatic) return;
  std::optional<ProbeResult> probe = probe_ancestors(survey.ancestors, command_.error_pipe);
  if (!probe && survey_count_ < kMaxSurveyCount) return start_survey();
  if (!probe) probe = {"a process around the program does not only wait for it"};
  state_ = {.omitted_work = survey.omitted_work + probe->omitted_work,
            .is_job_executable = survey.is_job_executable,
            .has_input_pipe = survey.has_input_pipe};
  tee_ = std::move(survey.tee);
  ancestor_count_ = survey.ancestors.size();
  reporting_ancestor_ = probe->reporting_ancestor;
  if (survey.has_unread_input) {
    handlers_.on_warning(fmt::format(
        "rank {} would be lost if it read its standard input after a restart, because that is a "
        "pipe or a here-document of its wrapper. Redirect a file instead; see wrappers.md",
        to_index(rank_)));
  }
  if (state_.omitted_work.empty()) return;
  handlers_.on_warning(fmt::format(
      "a restart of rank {} would end the job with status 1, because it runs no wrapper again: {}. "
      "Start the program last and with exec, filter it only by `| tee FILE`, and move other "
      "commands outside the job's command; see wrappers.md",
      to_index(rank_), state_.omitted_work));
}

void WrapperMonitor::start_flush() {
  start_task([this, tee = tee_]() -> Completion {
    std::optional<TeePosition> position;
    std::string error;
    try {
      position = tee->flush_output();
    } catch (const std::runtime_error& exception) {
      error = exception.what();
    }
    return [this, position, error] {
      state_.tee = position;
      if (!position) record_tee_error(error);
      is_tee_flushed_ = true;
    };
  });
}

void WrapperMonitor::start_finish() {
  start_task([this, filters = filters_, tee = tee_]() mutable -> Completion {
    if (const std::string name = filters.finish_filters(); !name.empty()) {
      std::this_thread::sleep_for(kFilterPollInterval);
      return [this, filters, name] {
        filters_ = filters;
        if (filter_warning_time_ && Clock::now() > *filter_warning_time_) {
          filter_warning_time_.reset();
          spdlog::warn("rank {} has exited, and waits for its filter {}", to_index(rank_), name);
        }
        start_finish();
      };
    }
    std::string error;
    try {
      if (tee) tee->finish_output();
    } catch (const std::runtime_error& exception) {
      error = exception.what();
    }
    return [this, error] {
      if (!error.empty()) handlers_.on_unverified_result(error);
      is_exit_prepared_ = true;
    };
  });
}

}  // namespace tidemark
