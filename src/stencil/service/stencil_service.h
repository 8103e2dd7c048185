#pragma once

#include "stencil/service/entry_receiver.h"
#include "stencil/service/entry_sender.h"

namespace tidemark {

// A node's end of stencil prediction, which messages.h describes. It has no I/O, clocks or threads
// of its own. One thread calls it.
class StencilService {
 public:
  // The other arguments outlive the object and its background work.
  StencilService(StencilOptions options, StencilHost& host, const NodeProtocol& protocol,
                 PageStore& store)
      : context_{std::move(options), host, protocol, store} {}

  // Precedes the protocol's call. The new epoch's primaries send the entries that backups lack.
  void handle_configuration(std::shared_ptr<const Configuration> configuration) {
    context_.configuration = std::move(configuration);
    sender_.discard_entries();
    receiver_.discard_entries();
  }
  // Sends a message of the protocol, or queues its entries for prediction.
  void send_envelope(NodeId destination, Envelope envelope, bool is_bulk) {
    if (!sender_.take_entries(destination, envelope, is_bulk)) {
      context_.host.send_envelope(destination, std::move(envelope), is_bulk);
    }
  }
  // Passes a received message on to the protocol.
  void receive_envelope(NodeId source, Envelope envelope) {
    receiver_.deliver_envelope(source, std::move(envelope));
  }
  void handle_message(NodeId source, StencilMessage message) {
    if (const auto* result = std::get_if<BatchResult>(&message)) {
      return sender_.handle_result(*result);
    }
    receiver_.add_batch(source, std::get<PredictedEntries>(std::move(message)));
  }
  // The rank's worker waits until its backups have the diffs that it has staged.
  void finish_stages(Rank rank) { sender_.finish_stages(to_shard(rank)); }
  void handle_tick() { sender_.handle_tick(); }
  // Call after NodeProtocol::flush_messages().
  void flush_messages() {
    receiver_.start_ready_batches();
    sender_.send_queued_entries();
  }

  // The bytes of the diffs that wait for an encoder or for the link.
  uint64_t count_queued_bytes() const { return sender_.count_queued_bytes(); }
  // The part of the recent log entries' bytes that prediction has saved.
  double get_saved_fraction() const { return sender_.get_saved_fraction(); }
  const StencilStatistics& get_statistics() const { return sender_.get_statistics(); }
  // Whether it holds no diff.
  bool is_idle() const { return sender_.is_idle() && receiver_.is_idle(); }
  // Ends a search early.
  void request_stop() { sender_.request_stop(); }

 private:
  StencilContext context_;
  EntrySender sender_{context_};
  EntryReceiver receiver_{context_};
};

}  // namespace tidemark
