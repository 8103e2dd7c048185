// What the parts of one Transport share.
#pragma once

#include <atomic>
#include <memory>

#include "transport/address_book.h"
#include "transport/bulk_meter.h"
#include "transport/connection_budget.h"
#include "transport/handshake.h"
#include "transport/tls_session.h"
#include "transport/transport.h"

namespace tidemark::transport {

inline constexpr std::chrono::seconds kHandshakeTimeout{5};

// Updated from any thread.
struct Counters {
  std::atomic<uint64_t> sent_bytes = 0;
  std::atomic<uint64_t> received_bytes = 0;
  BulkMeter bulk_meter;
  std::atomic<uint64_t> rejected_connection_count = 0;

  // Counts a rejected connection, and logs it at a decreasing rate.
  void record_rejection(const std::string& source, std::string_view reason);
};

// Only `counters` and posting to `io_context` may be used outside the main thread.
struct Context {
  Context(asio::io_context& io_context, TransportOptions transport_options)
      : io_context(io_context),
        options(std::move(transport_options)),
        tls(options.key, kProtocolName),
        budget(options.max_connection_count),
        address_book(io_context, options.addresses) {}

  // In a large job, silence is usually load, to which the new connections of all nodes would add.
  bool is_large_job() const { return options.addresses.size() > 32; }
  // Scales the time after which a silent connection or handshake gets a competitor.
  int get_redial_factor() const { return is_large_job() ? 4 : 1; }
  // The timeout of a handshake that the peer is known to have received. Abandoning it would waste
  // the peer's work, and the next one would wait in the same queue.
  Clock::duration get_queued_handshake_timeout() const {
    if (!is_large_job()) return kHandshakeTimeout;
    return std::max<Clock::duration>(kHandshakeTimeout * get_redial_factor(),
                                     options.failure_timeout);
  }

  asio::io_context& io_context;
  const TransportOptions options;
  bool is_secondary = false;
  const TlsContext tls;
  Counters counters;
  ConnectionBudget budget;
  AddressBook address_book;
  // The lowest sequence number that may still be delivered from a peer.
  std::function<uint64_t(Peer, Lane)> get_resume_sequence;
  // Shared by all control links, so that a peer never sees a sequence number twice.
  uint64_t next_control_sequence = 0;
};

// An authenticated socket on which no frame has been read or written yet.
struct Session {
  FileDescriptor socket;
  Peer peer;
  ProcessIdentity peer_process;
  Lane lane{};
  uint16_t stream_index = 0;
  bool is_outgoing = false;
  std::unique_ptr<TlsSession> tls;
  // Whether the frames are encrypted, with keys that `tls` exports.
  bool is_encrypted = true;
  // The peer has all messages with lower sequence numbers.
  uint64_t resume_sequence = 0;
  std::unique_ptr<ConnectionSlot> slot;
};

// A secondary transport sends this byte before its handshake. No handshake begins with it.
inline constexpr uint8_t kSecondaryMarker = 0xD5;

// Returns a completion handler that calls `method` unless `object` has been destroyed. Pending
// operations therefore keep nothing open.
template <class Object, class Method>
auto bind_weakly(Object* object, Method method) {
  return [weak = object->weak_from_this(), method](const auto&... arguments) {
    if (const auto self = weak.lock()) std::invoke(method, *self, arguments...);
  };
}

}  // namespace tidemark::transport
