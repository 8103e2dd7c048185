// Under automatic restart, a second start of a rank's command is unverified if the first may have
// had an effect. So no command has one before the rank's backups have a SetupEffectRequest.
#pragma once

#include <asio/io_context.hpp>
#include <asio/steady_timer.hpp>
#include <functional>
#include <future>
#include <map>
#include <memory>
#include <set>
#include <string>

#include "common/identifiers.h"

namespace tidemark {

// Returns whether the library is the first code of `program` that runs, and can therefore send that
// request itself. `program` is searched in PATH unless it contains a slash.
bool can_announce_setup_effects(const std::string& program);

// If this variable names a file, the node creates it before the first such request. job.sbatch thus
// learns of an effect that no backup outlives the job to report.
inline constexpr const char* kSetupMarkVariable = "TIDEMARK_SETUP_MARK";

// Passes on each such request, and delays the start of any other command until the node has sent
// the request for it.
class SetupGate {
 public:
  // `report_error` gets the reason why the mark cannot be written.
  SetupGate(asio::io_context& io_context, std::function<void(Rank)> send_request,
            std::function<void(const std::string&)> report_error);

  // Sends the request once the mark exists.
  void announce_effect(Rank rank);
  // Sends the request after the current event.
  void delay_start(Rank rank, std::function<void()> start_command);
  // For each Acknowledged. Returns false if the reply is for the rank's worker.
  bool handle_acknowledgement(Rank rank);
  // Cancels the start and the request.
  void remove_worker(Rank rank);

 private:
  void poll_mark();

  asio::io_context& io_context_;
  std::function<void(Rank)> send_request_;
  std::function<void(const std::string&)> report_error_;
  // It is empty once the mark exists, or if none is requested.
  std::string mark_path_;
  // The disk may block without end.
  std::future<void> mark_task_;
  asio::steady_timer mark_timer_{io_context_};
  std::set<Rank> waiting_ranks_;
  // The posted handlers have weak references.
  std::map<Rank, std::shared_ptr<std::function<void()>>> starts_;
};

}  // namespace tidemark
