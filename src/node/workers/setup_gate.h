// Under automatic restart, a second start of a rank's command is unverified if the first may have
// had an effect. So no command has one before the rank's backups have a SetupEffectRequest.
#pragma once

#include <asio/io_context.hpp>
#include <functional>
#include <map>
#include <memory>
#include <string>

#include "common/identifiers.h"

namespace tidemark {

// Returns whether the library is the first code of `program` that runs, and can therefore send that
// request itself. `program` is searched in PATH unless it contains a slash.
bool can_announce_setup_effects(const std::string& program);

// Delays the start of any other command until the node has sent the request for it.
class SetupGate {
 public:
  SetupGate(asio::io_context& io_context, std::function<void(Rank)> send_request)
      : io_context_(io_context), send_request_(std::move(send_request)) {}

  // Sends the request after the current event.
  void delay_start(Rank rank, std::function<void()> start_command);
  // For each Acknowledged. Returns false if the reply is for the rank's worker.
  bool handle_acknowledgement(Rank rank);
  void cancel_start(Rank rank) { starts_.erase(rank); }

 private:
  asio::io_context& io_context_;
  std::function<void(Rank)> send_request_;
  // The posted handlers have weak references.
  std::map<Rank, std::shared_ptr<std::function<void()>>> starts_;
};

}  // namespace tidemark
