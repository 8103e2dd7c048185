// Exactly-once bulk messages to and from one incarnation. Used on the transport's main thread only.
#pragma once

#include <map>

#include "transport/bulk_stream.h"
#include "transport/link_host.h"
#include "transport/replacement_policy.h"
#include "transport/sequence_set.h"

namespace tidemark::transport {

class BulkLink {
 public:
  BulkLink(Context& context, LinkHost& host, BulkServices& services, Peer peer);
  BulkLink(const BulkLink&) = delete;
  ~BulkLink();

  void queue_message(OutgoingMessage message);
  void attach_session(Session session);
  // Returns false for a message that another connection has already delivered.
  [[nodiscard]] bool record_arrival(uint64_t sequence);
  uint64_t get_resume_sequence() const { return received_sequences_.get_first_missing_sequence(); }
  // Removes failed streams, and dials missing and silent ones. Returns whether it must be called
  // again.
  bool update_streams();
  bool has_outgoing_stream() const;
  // Since when a message has waited without progress.
  std::optional<TimePoint> get_stall_time() const;

 private:
  struct OutgoingStream {
    std::unique_ptr<BulkStream> stream;
    std::shared_ptr<Dialer> dialer;
    ReplacementPolicy replacement_policy;
  };

  bool needs_connection(size_t stream_index) const;
  void handle_dial_failure(DialFailure failure);

  Context& context_;
  LinkHost& host_;
  BulkServices& services_;
  Peer peer_;
  std::shared_ptr<BulkOutbox> outbox_;
  std::vector<OutgoingStream> outgoing_streams_;
  // By the sender's stream index.
  std::map<uint16_t, std::unique_ptr<BulkStream>> incoming_streams_;
  SequenceSet received_sequences_;
};

}  // namespace tidemark::transport
