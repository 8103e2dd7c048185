#include "transport/bulk_link.h"

#include <algorithm>

namespace tidemark::transport {

BulkLink::BulkLink(Context& context, LinkHost& host, BulkServices& services, Peer peer)
    : context_(context),
      host_(host),
      services_(services),
      peer_(peer),
      outbox_(std::make_shared<BulkOutbox>(context.counters)),
      outgoing_streams_(context.options.bulk_stream_count) {
  for (size_t index = 0; index < outgoing_streams_.size(); ++index) {
    outgoing_streams_[index].dialer = std::make_shared<Dialer>(
        context, DialTarget{peer.node, peer.incarnation, Lane::bulk, static_cast<uint16_t>(index)},
        Dialer::Callbacks{[this, index] { return needs_connection(index); },
                          [this](Session session) { host_.attach_session(std::move(session)); },
                          [this](DialFailure failure) { handle_dial_failure(failure); }});
  }
}

BulkLink::~BulkLink() { outbox_->discard_messages(); }

void BulkLink::queue_message(OutgoingMessage message) {
  outbox_->push_message(std::move(message));
  for (OutgoingStream& outgoing : outgoing_streams_) {
    if (!outgoing.stream) outgoing.dialer->update_state();
  }
}

void BulkLink::attach_session(Session session) {
  const uint16_t index = session.stream_index;
  auto& stream = session.is_outgoing ? outgoing_streams_[index].stream : incoming_streams_[index];
  if (session.is_outgoing) {
    if (outgoing_streams_[index].replacement_policy.record_session())
      outbox_->record_progress(0, 0);
    outbox_->resume_at(session.resume_sequence);
  }
  const auto close_stream = [&stream, is_outgoing = session.is_outgoing] {
    if (stream && !is_outgoing) stream->set_abortive_close();
    stream.reset();
  };
  close_stream();
  stream =
      std::make_unique<BulkStream>(context_, services_, std::move(session), outbox_, close_stream);
}

bool BulkLink::record_arrival(uint64_t sequence) {
  return received_sequences_.insert_sequence(sequence);
}

bool BulkLink::update_streams() {
  for (auto& [index, stream] : incoming_streams_) {
    if (stream && stream->get_status().is_closed) stream.reset();
  }
  for (auto& [stream, dialer, replacement_policy] : outgoing_streams_) {
    if (stream && stream->get_status().has_acknowledged_message) {
      replacement_policy.record_acknowledged_message();
    }
    if (stream && stream->get_status().is_closed) {
      if (stream->get_status().is_close_orderly) host_.record_orderly_close(peer_);
      stream.reset();
    }
    dialer->update_state();
  }
  return outbox_->get_backlog().message_count > 0;
}

bool BulkLink::has_outgoing_stream() const {
  return std::ranges::any_of(
      outgoing_streams_, [](const OutgoingStream& outgoing) { return outgoing.stream != nullptr; });
}

std::optional<TimePoint> BulkLink::get_stall_time() const {
  const BulkOutbox::Backlog backlog = outbox_->get_backlog();
  if (backlog.message_count == 0) return std::nullopt;
  return backlog.progress_time;
}

bool BulkLink::needs_connection(size_t stream_index) const {
  const OutgoingStream& outgoing = outgoing_streams_[stream_index];
  // Occasional single messages use one stream.
  if (!outgoing.stream) return outbox_->get_backlog().message_count > stream_index;
  const BulkStreamStatus& status = outgoing.stream->get_status();
  return status.is_busy &&
         Clock::now() - status.activity_time.load() >
             outgoing.replacement_policy.get_silence_timeout(context_.get_redial_factor());
}

void BulkLink::handle_dial_failure(DialFailure failure) {
  host_.record_dial_failure(peer_, failure);
  // Waiting for a slot is no stall, but it must not hide a stall of the streams that exist.
  if (failure == DialFailure::deferred && !has_outgoing_stream()) {
    outbox_->record_progress(0, 0);
  }
}

}  // namespace tidemark::transport
