#include "transport/bulk_stream.h"

#include <pthread.h>

#include <asio/post.hpp>

namespace tidemark::transport {

// The part of a stream that runs on a bulk thread.
class BulkStreamEnd : public Connection::Owner, public std::enable_shared_from_this<BulkStreamEnd> {
 public:
  BulkStreamEnd(Context& context, BulkServices& services, asio::io_context& io_context, Peer peer)
      : context_(context), services_(services), io_context_(io_context), peer_(peer) {}
  virtual ~BulkStreamEnd() = default;

  void open_stream(Session session) {
    const size_t read_ahead_size = sizeof(FrameHeader) * (session.is_outgoing ? 32 : 1);
    connection_ = std::make_shared<Connection>(io_context_, session, read_ahead_size,
                                               context_.counters, *this);
    connection_->start_read();
    connection_->flush_frames();
  }

  virtual void close_stream() { connection_->close_socket(); }
  void set_abortive_close() { connection_->set_abortive_close(); }
  const BulkStreamStatus& get_status() const { return status_; }

 protected:
  void handle_disconnection(bool is_orderly) override {
    close_stream();
    status_.is_close_orderly = is_orderly;
    status_.is_closed = true;
    asio::post(context_.io_context,
               [&services = services_, peer = peer_] { services.on_disconnection(peer); });
  }

  Context& context_;
  BulkServices& services_;
  asio::io_context& io_context_;
  Peer peer_;
  BulkStreamStatus status_;
  std::shared_ptr<Connection> connection_;
};

namespace {

// During a continuous stream, the receiver acknowledges after this time or this many bytes.
constexpr std::chrono::milliseconds kAcknowledgementInterval{10};
constexpr size_t kMaxUnacknowledgedSize = size_t{1} << 20;

class BulkSender final : public BulkStreamEnd, private BulkOutbox::Consumer {
 public:
  BulkSender(Context& context, BulkServices& services, asio::io_context& io_context, Peer peer,
             std::shared_ptr<BulkOutbox> outbox)
      : BulkStreamEnd(context, services, io_context, peer), outbox_(std::move(outbox)) {}

  void close_stream() override {
    BulkStreamEnd::close_stream();
    outbox_->remove_consumer(*this, std::exchange(unacknowledged_, {}));
  }

 private:
  void wake_consumer() override {
    asio::post(io_context_, [this, self = shared_from_this()] { connection_->flush_frames(); });
  }

  void fill_encoder(FrameEncoder& encoder) override {
    while (!encoder.is_full()) {
      // A stream with unwritten frames may block, so it must not consume a wake-up.
      auto message = outbox_->pop_message(encoder.is_empty() ? this : nullptr);
      if (!message) return;
      if (unacknowledged_.empty()) {
        status_.activity_time = Clock::now();
        status_.is_busy = true;
      }
      encoder.append_frame(*message, 0);
      unacknowledged_.push_back(std::move(*message));
    }
  }

  bool handle_frame(Frame frame) override {
    const uint64_t count = frame.header.acknowledgement - acknowledged_count_;
    if (frame.header.kind != FrameKind::acknowledgement || count > unacknowledged_.size()) {
      return false;
    }
    size_t size = 0;
    for (uint64_t index = 0; index < count; ++index) {
      size += unacknowledged_.front().get_size();
      unacknowledged_.pop_front();
    }
    acknowledged_count_ += count;
    outbox_->record_progress(count, size);
    return true;
  }

  void finish_read(size_t /*size*/) override {
    status_.activity_time = Clock::now();
    status_.is_busy = !unacknowledged_.empty();
    status_.has_acknowledged_message = acknowledged_count_ > 0;
  }

  std::shared_ptr<BulkOutbox> outbox_;
  std::deque<OutgoingMessage> unacknowledged_;
  uint64_t acknowledged_count_ = 0;
};

class BulkReceiver final : public BulkStreamEnd {
 public:
  using BulkStreamEnd::BulkStreamEnd;

 private:
  void fill_encoder(FrameEncoder& encoder) override {
    if (std::exchange(is_acknowledgement_due_, false)) encoder.append_frame({}, received_count_);
  }

  bool handle_frame(Frame frame) override {
    if (frame.header.kind != FrameKind::message) return false;
    ++received_count_;
    services_.inbox.push_frame(peer_, std::move(frame));
    return true;
  }

  void finish_read(size_t size) override {
    const TimePoint now = Clock::now();
    // A read that ends at a frame boundary has emptied the socket.
    const bool is_drained = !connection_->has_partial_payload();
    status_.activity_time = now;
    status_.is_busy = !is_drained;
    unacknowledged_size_ += size;
    if (is_drained || unacknowledged_size_ >= kMaxUnacknowledgedSize ||
        now - acknowledgement_time_ >= kAcknowledgementInterval) {
      unacknowledged_size_ = 0;
      acknowledgement_time_ = now;
      is_acknowledgement_due_ = true;
      connection_->flush_frames();
    }
  }

  bool can_accept_frames() const override { return !services_.inbox.is_full(); }

  uint64_t received_count_ = 0;
  size_t unacknowledged_size_ = 0;
  TimePoint acknowledgement_time_;
  bool is_acknowledgement_due_ = false;
};

}  // namespace

BulkThreadPool::BulkThreadPool(unsigned thread_count) {
  for (unsigned index = 0; index < thread_count; ++index) {
    Worker& worker = *workers_.emplace_back(std::make_unique<Worker>());
    worker.thread = std::jthread([&worker] {
      ::pthread_setname_np(::pthread_self(), "tidemark-bulk");
      worker.io_context.run();
    });
  }
}

asio::io_context& BulkThreadPool::select_context(bool is_outgoing) {
  size_t& count = selection_counts_[is_outgoing ? 1 : 0];
  const size_t index = count++ % workers_.size();
  return workers_[is_outgoing ? index : workers_.size() - 1 - index]->io_context;
}

BulkStream::BulkStream(Context& context, BulkServices& services, Session session,
                       std::shared_ptr<BulkOutbox> outbox, std::function<void()> evict)
    : io_context_(services.threads.select_context(session.is_outgoing)),
      slot_(std::move(session.slot)) {
  if (session.is_outgoing) {
    end_ = std::make_shared<BulkSender>(context, services, io_context_, session.peer,
                                        std::move(outbox));
  } else {
    end_ = std::make_shared<BulkReceiver>(context, services, io_context_, session.peer);
  }
  slot_->mark_established(
      [this]() -> std::optional<TimePoint> {
        // A long silence counts as idle, because the other end may have vanished.
        const TimePoint time = get_status().activity_time;
        if (get_status().is_busy && Clock::now() - time < kHandshakeTimeout) return std::nullopt;
        return time;
      },
      std::move(evict));
  asio::post(io_context_, [end = end_, session = std::move(session)]() mutable {
    end->open_stream(std::move(session));
  });
}

BulkStream::~BulkStream() {
  asio::post(io_context_, [end = std::move(end_)] { end->close_stream(); });
}

void BulkStream::set_abortive_close() {
  asio::post(io_context_, [end = end_] { end->set_abortive_close(); });
}

const BulkStreamStatus& BulkStream::get_status() const { return end_->get_status(); }

}  // namespace tidemark::transport
