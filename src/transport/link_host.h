#pragma once

#include "transport/context.h"
#include "transport/dialer.h"
#include "transport/frame.h"

namespace tidemark::transport {

// What the links to a peer need from their Transport. Called on the main thread.
class LinkHost {
 public:
  // Passes `session` to the link that it belongs to.
  virtual void attach_session(Session session) = 0;
  virtual void record_dial_failure(Peer peer, DialFailure failure) = 0;
  // `peer` has closed a control connection, or a bulk connection of this node, with a FIN.
  virtual void record_orderly_close(Peer peer) = 0;
  virtual void deliver_frame(Peer source, Frame frame) = 0;
  // Follows the deliver_frame() calls of one read.
  virtual void finish_deliveries() = 0;
  // Runs the timers of the links to `peer` until they have no work.
  virtual void activate_peer(Peer peer) = 0;

 protected:
  ~LinkHost() = default;
};

}  // namespace tidemark::transport
