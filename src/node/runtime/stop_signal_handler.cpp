#include "node/runtime/stop_signal_handler.h"

#include <spdlog/spdlog.h>

#include <csignal>
#include <cstring>

namespace tidemark {
namespace {

constexpr std::chrono::milliseconds kPollInterval{10};
// A scheduler's signals reach all nodes within this time.
constexpr std::chrono::milliseconds kMaxSignalSkew{1000};
// A node without workers stays this long, so that its StopNotices leave.
constexpr std::chrono::milliseconds kMinNoticeTime{100};

}  // namespace

std::vector<int> list_stop_signals() {
  // SIGHUP is ignored under nohup, and if it is the snapshot signal.
  if (is_signal_ignored(SIGHUP)) return {SIGINT, SIGQUIT, SIGTERM};
  return {SIGINT, SIGQUIT, SIGTERM, SIGHUP};
}

StopSignalHandler::StopSignalHandler(asio::io_context& io_context, NodeId node,
                                     WorkerSupervisor& workers, std::atomic<StopScope>& stop_scope,
                                     Handlers handlers)
    : node_(node),
      workers_(workers),
      stop_scope_(stop_scope),
      handlers_(std::move(handlers)),
      timer_(io_context),
      signals_(io_context, list_stop_signals(), [this](int number) { handle_signal(number); }) {}

void StopSignalHandler::handle_signal(int signal_number) {
  if (signal_number_ != 0) return;
  signal_number_ = signal_number;
  signal_time_ = std::chrono::steady_clock::now();
  stop_scope_ = is_ending_job() ? StopScope::job : StopScope::undecided;
  handlers_.on_signal();
  // The other nodes may be stopping too, and warnings about their loss would mislead.
  if (!spdlog::should_log(spdlog::level::debug)) spdlog::set_level(spdlog::level::err);
  is_serving_peers_ = is_ending_job() && handlers_.is_member();
  // A handler that finalizes its worker must not commit half a step. If the job ends, its ranks may
  // still agree on a last step.
  workers_.refuse_commits({TDM_ERROR_UNAVAILABLE, describe_signal()},
                          /*only_finalization=*/is_ending_job());
  workers_.terminate_workers();
  await_workers();
}

void StopSignalHandler::decide_stop_scope() {
  if (stop_scope_ != StopScope::undecided) return;
  if (handlers_.is_job_stopping()) {
    stop_scope_ = StopScope::job;
  } else if (std::chrono::steady_clock::now() >= signal_time_ + kMaxSignalSkew) {
    stop_scope_ = StopScope::node;
  }
}

void StopSignalHandler::await_workers() {
  decide_stop_scope();
  const bool has_sent_notices =
      is_ending_job() || std::chrono::steady_clock::now() >= signal_time_ + kMinNoticeTime;
  const bool is_finished = has_sent_notices && !workers_.has_running_processes() &&
                           (!is_serving_peers_ || workers_.has_interrupted_rank());
  if (is_finished || workers_.is_grace_period_over()) {
    const auto& end = is_ending_job() ? handlers_.end_job : handlers_.end_node;
    return end(kSignalStatusOffset + signal_number_, describe_signal());
  }
  timer_.expires_after(kPollInterval);
  timer_.async_wait([this](std::error_code error) {
    if (!error) await_workers();
  });
}

void StopSignalHandler::end_node_if_signalled() const {
  if (signal_number_ == 0) return;
  handlers_.end_node(kSignalStatusOffset + signal_number_, describe_signal());
}

bool StopSignalHandler::is_ending_job() const {
  return signal_number_ == SIGINT || signal_number_ == SIGQUIT;
}

std::string StopSignalHandler::describe_signal() const {
  return fmt::format("node {} received signal {} ({})", to_index(node_), signal_number_,
                     ::strsignal(signal_number_));
}

}  // namespace tidemark
