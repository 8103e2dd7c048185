#include "transport/control_link.h"

#include <algorithm>

namespace tidemark::transport {
namespace {

constexpr size_t kReadAheadSize = size_t{8} << 10;
// An acknowledgement waits this long, or for this many bytes, for a frame to carry it.
constexpr std::chrono::milliseconds kAcknowledgementDelay{10};
constexpr size_t kMaxUnacknowledgedSize = size_t{256} << 10;
// Connections from both ends within this time count as simultaneous.
constexpr std::chrono::milliseconds kSimultaneousConnectWindow{500};

}  // namespace

ControlLink::ControlLink(Context& context, LinkHost& host, Peer peer)
    : context_(context),
      host_(host),
      peer_(peer),
      dialer_(std::make_shared<Dialer>(
          context, DialTarget{peer.node, peer.incarnation, Lane::control},
          Dialer::Callbacks{[this] { return needs_connection(); },
                            [this](Session session) { host_.attach_session(std::move(session)); },
                            [this](DialFailure failure) { handle_dial_failure(failure); }})) {}

ControlLink::~ControlLink() {
  if (unacknowledged_time_) send_acknowledgement();
  if (connection_) connection_->close_socket();
}

void ControlLink::queue_message(OutgoingMessage message) {
  const bool is_datagram = message.kind == FrameKind::datagram;
  if (is_datagram && datagram_count_ >= kMaxDatagramCount) return;
  if (outbox_.size() == datagram_count_) {
    progress_time_ = Clock::now();
    if (outbox_.empty()) activity_time_ = progress_time_;
  }
  if (is_datagram) ++datagram_count_;
  message.sequence = context_.next_control_sequence++;
  outbox_.push_back(std::move(message));
}

void ControlLink::flush_frames() {
  if (connection_) return connection_->flush_frames();
  dialer_->update_state();
}

void ControlLink::drop_messages(FrameKind kind) {
  const auto has_kind = [kind](const OutgoingMessage& message) { return message.kind == kind; };
  written_count_ -= std::count_if(outbox_.begin(), outbox_.begin() + written_count_, has_kind);
  std::erase_if(outbox_, has_kind);
  if (kind == FrameKind::datagram) datagram_count_ = 0;
}

void ControlLink::request_connection() {
  if (!outbox_.empty()) return;
  activity_time_ = Clock::now();
  is_connection_requested_ = !connection_;
  dialer_->update_state();
}

// After simultaneous connects, both ends keep the connection that the lesser peer dialed.
bool ControlLink::should_keep_connection(const Session& competitor) const {
  return connection_ && is_outgoing_ != competitor.is_outgoing &&
         is_outgoing_ == (context_.options.self < peer_) &&
         Clock::now() - slot_->get_establishment_time() < kSimultaneousConnectWindow;
}

void ControlLink::attach_session(Session session) {
  if (should_keep_connection(session)) return;
  close_connection();
  connection_ = std::make_shared<Connection>(context_.io_context, session, kReadAheadSize,
                                             context_.counters, static_cast<Owner&>(*this));
  is_outgoing_ = session.is_outgoing;
  is_connection_requested_ = false;
  activity_time_ = Clock::now();
  if (replacement_policy_.record_session()) progress_time_ = activity_time_;
  slot_ = std::move(session.slot);
  slot_->mark_established(
      [this]() -> std::optional<TimePoint> {
        const bool is_receiving =
            connection_->has_partial_payload() && Clock::now() - activity_time_ < kHandshakeTimeout;
        if (!outbox_.empty() || is_receiving) return std::nullopt;
        return activity_time_;
      },
      [this] {
        if (unacknowledged_time_) send_acknowledgement();
        close_connection();
      });
  apply_acknowledgement(session.resume_sequence);
  dialer_->update_state();
  connection_->flush_frames();
  connection_->start_read();
}

bool ControlLink::run_timers(TimePoint now) {
  if (unacknowledged_time_ && now - *unacknowledged_time_ >= kAcknowledgementDelay) {
    send_acknowledgement();
  }
  dialer_->update_state();
  return !outbox_.empty() || unacknowledged_time_;
}

std::optional<TimePoint> ControlLink::get_stall_time() const {
  if (outbox_.size() == datagram_count_) return std::nullopt;
  return progress_time_;
}

void ControlLink::fill_encoder(FrameEncoder& encoder) {
  if (encoder.is_full()) return;
  if (written_count_ == outbox_.size()) {
    if (!is_acknowledgement_due_) return;
    encoder.append_frame({}, resume_sequence_);
  }
  while (written_count_ < outbox_.size() && !encoder.is_full()) {
    written_count_ += encoder.append_bundle(outbox_, written_count_, resume_sequence_);
  }
  is_acknowledgement_due_ = false;
  unacknowledged_time_.reset();
  unacknowledged_size_ = 0;
}

bool ControlLink::handle_frame(Frame frame) {
  const FrameHeader& header = frame.header;
  if (header.acknowledgement > context_.next_control_sequence) return false;
  apply_acknowledgement(header.acknowledgement);
  if (header.kind == FrameKind::acknowledgement) return true;
  if (!unacknowledged_time_) unacknowledged_time_ = Clock::now();
  unacknowledged_size_ += sizeof header + frame.payload.size();
  if (header.sequence >= resume_sequence_) {
    resume_sequence_ = header.sequence + 1;
    host_.deliver_frame(peer_, std::move(frame));
  }
  return true;
}

void ControlLink::finish_read(size_t /*size*/) {
  host_.finish_deliveries();
  // Any bytes are progress: the peer's acknowledgement may be queued behind its own large message,
  // and TCP stops delivering when the opposite direction fails.
  progress_time_ = activity_time_ = Clock::now();
  if (connection_->has_partial_payload() && !unacknowledged_time_) {
    unacknowledged_time_ = activity_time_;
  }
  if (unacknowledged_size_ >= kMaxUnacknowledgedSize) send_acknowledgement();
  if (unacknowledged_time_) host_.activate_peer(peer_);
}

void ControlLink::handle_disconnection(bool is_orderly) {
  if (is_orderly) host_.record_orderly_close(peer_);
  close_connection();
  dialer_->update_state();
}

bool ControlLink::needs_connection() const {
  if (outbox_.empty()) return is_connection_requested_;
  return !connection_ || Clock::now() - activity_time_ >
                             replacement_policy_.get_silence_timeout(context_.get_redial_factor());
}

void ControlLink::handle_dial_failure(DialFailure failure) {
  is_connection_requested_ = false;
  host_.record_dial_failure(peer_, failure);
  if (failure == DialFailure::deferred) {
    if (!connection_) progress_time_ = Clock::now();
    return;
  }
  if (failure == DialFailure::superseded) close_connection();
  if (!connection_) drop_messages(FrameKind::datagram);
}

void ControlLink::apply_acknowledgement(uint64_t sequence) {
  while (!outbox_.empty() && outbox_.front().sequence < sequence) {
    if (outbox_.front().kind == FrameKind::datagram) --datagram_count_;
    outbox_.pop_front();
    if (written_count_ > 0) --written_count_;
    replacement_policy_.record_acknowledged_message();
    progress_time_ = std::max(progress_time_, activity_time_);
  }
}

void ControlLink::send_acknowledgement() {
  is_acknowledgement_due_ = true;
  if (connection_) connection_->flush_frames();
}

void ControlLink::close_connection() {
  if (connection_) {
    connection_->set_abortive_close();
    std::exchange(connection_, nullptr)->close_socket();
  }
  slot_.reset();
  written_count_ = 0;
  unacknowledged_time_.reset();
}

}  // namespace tidemark::transport
