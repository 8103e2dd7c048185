// Obtains an authenticated connection to one target. Used on the transport's main thread only.
#pragma once

#include <asio/steady_timer.hpp>
#include <vector>

#include "transport/context.h"
#include "transport/handshake.h"

namespace tidemark::transport {

enum class DialFailure : uint8_t {
  // One end has no free slot. This says nothing against the peer.
  deferred,
  unreachable,
  // Nothing listens at the node's address.
  refused,
  // Another incarnation listens there.
  superseded,
};

// Retries with back-off for as long as a connection is needed. An attempt that gets no answer is
// overlapped with new ones, because TCP would repeat its SYN only after 1, 3 and 7 seconds.
class Dialer : public std::enable_shared_from_this<Dialer> {
 public:
  struct Callbacks {
    std::function<bool()> needs_connection;
    std::function<void(Session)> on_session;
    // Failures other than `deferred` and `superseded` follow a failure on every endpoint.
    std::function<void(DialFailure)> on_failure;
  };

  Dialer(Context& context, DialTarget target, Callbacks callbacks);

  // Starts or stops, according to needs_connection(). May be called from the callbacks.
  void update_state();
  // Starts the next attempt now, unless one is in its handshake.
  void advance_attempt();

 private:
  class Attempt;

  void stop_attempts();
  void schedule_attempt(Clock::duration delay);
  void start_attempt();
  void handle_success(Session session);
  void handle_failure(Attempt& attempt, DialFailure failure);
  void handle_redirection(Attempt& attempt, const asio::ip::address& address);
  void schedule_retry();

  Context& context_;
  DialTarget target_;
  Callbacks callbacks_;
  asio::steady_timer timer_;
  // At most two: one that may run until its timeout, and the newest.
  std::vector<std::shared_ptr<Attempt>> attempts_;
  bool is_active_ = false;
  // Since the dialer became active.
  unsigned attempt_count_ = 0;
  unsigned retry_count_ = 0;
  unsigned failure_count_ = 0;
  unsigned consecutive_refusal_count_ = 0;
  TimePoint last_attempt_time_;
};

}  // namespace tidemark::transport
