// Ordered, exactly-once messages to and from one incarnation, on one connection that either end
// dials. Used on the transport's main thread only.
#pragma once

#include <deque>
#include <optional>

#include "transport/connection.h"
#include "transport/link_host.h"
#include "transport/replacement_policy.h"

namespace tidemark::transport {

// Unacknowledged datagrams per peer. More are dropped.
inline constexpr size_t kMaxDatagramCount = 1024;

// Sequence numbers increase but have gaps. Each connection starts at the oldest unacknowledged
// message, so the receiver only compares with the last number that it delivered. Datagrams are
// messages that the sender may drop.
class ControlLink final : private Connection::Owner {
 public:
  ControlLink(Context& context, LinkHost& host, Peer peer);
  ControlLink(const ControlLink&) = delete;
  ~ControlLink();

  // Assigns the sequence number. Nothing is written before flush_frames().
  void queue_message(OutgoingMessage message);
  void flush_frames();
  void drop_messages(FrameKind kind);
  void attach_session(Session session);
  // See Transport::connect_peer().
  void request_connection();
  void redial_peer() { dialer_->advance_attempt(); }
  // Sends a delayed acknowledgement and replaces a silent connection. Returns whether it must be
  // called again.
  bool run_timers(TimePoint now);

  uint64_t get_resume_sequence() const { return resume_sequence_; }
  bool is_connected() const { return connection_ != nullptr; }
  // Since when a message other than a datagram has waited without progress.
  std::optional<TimePoint> get_stall_time() const;

 private:
  void fill_encoder(FrameEncoder& encoder) override;
  bool handle_frame(Frame frame) override;
  void finish_read(size_t size) override;
  void handle_disconnection(bool is_orderly) override;

  bool needs_connection() const;
  bool should_keep_connection(const Session& competitor) const;
  void handle_dial_failure(DialFailure failure);
  // Drops the messages below `sequence`.
  void apply_acknowledgement(uint64_t sequence);
  void send_acknowledgement();
  void close_connection();

  Context& context_;
  LinkHost& host_;
  Peer peer_;
  std::shared_ptr<Dialer> dialer_;

  std::shared_ptr<Connection> connection_;
  std::unique_ptr<ConnectionSlot> slot_;
  bool is_outgoing_ = false;
  bool is_connection_requested_ = false;

  // The latest of: the handshake, a read, and a message or request_connection() at an empty outbox.
  TimePoint activity_time_;
  ReplacementPolicy replacement_policy_;

  // Unacknowledged messages. The first `written_count_` have been passed to the connection.
  std::deque<OutgoingMessage> outbox_;
  size_t written_count_ = 0;
  size_t datagram_count_ = 0;
  TimePoint progress_time_;

  uint64_t resume_sequence_ = 0;
  // When the oldest bytes arrived that no frame has acknowledged.
  std::optional<TimePoint> unacknowledged_time_;
  size_t unacknowledged_size_ = 0;
  bool is_acknowledgement_due_ = false;
};

}  // namespace tidemark::transport
