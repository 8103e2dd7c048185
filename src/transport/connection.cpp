#include "transport/connection.h"

#include <fmt/format.h>

#include <asio/post.hpp>

namespace tidemark::transport {
namespace {

// Within a large payload, the reader sleeps until up to this many bytes have arrived, instead of
// waking for each packet of a slow link.
constexpr size_t kMinLowWaterMark = size_t{16} << 10;
constexpr size_t kMaxLowWaterMark = size_t{256} << 10;
// Fewer bytes are read after this time, so that the peer's stall detection sees their progress.
constexpr std::chrono::milliseconds kLowWaterMarkTimeout{25};

FrameProtection derive_protection(const Session& session, bool is_from_dialer) {
  const JobKey secret = session.tls->export_secret(
      is_from_dialer ? "EXPERIMENTAL tidemark dialer" : "EXPERIMENTAL tidemark acceptor");
  if (session.is_encrypted) return FrameCipher(secret);
  uint64_t seed = 0;
  std::memcpy(&seed, secret.data(), sizeof seed);
  return seed;
}

}  // namespace

Connection::Connection(asio::io_context& io_context, Session& session, size_t read_ahead_size,
                       Counters& counters, Owner& owner)
    : peer_(session.peer),
      counters_(counters),
      owner_(&owner),
      encoder_(derive_protection(session, session.is_outgoing)),
      decoder_(derive_protection(session, !session.is_outgoing), read_ahead_size),
      socket_(adopt_socket(io_context, std::move(session.socket))),
      read_timer_(io_context),
      low_water_mark_timer_(io_context) {}

void Connection::start_read() {
  if (owner_ == nullptr) return;
  if (!owner_->can_accept_frames()) {
    read_timer_.expires_after(std::chrono::milliseconds(1));
    return read_timer_.async_wait(bind_weakly(
        this, [](Connection& connection, const std::error_code&) { connection.start_read(); }));
  }
  auto handler = bind_weakly(this, &Connection::complete_read);
  const auto [payload, read_ahead] = decoder_.get_buffers();
  const std::array buffers{asio::buffer(payload.data(), payload.size()),
                           asio::buffer(read_ahead.data(), read_ahead.size())};
  set_low_water_mark(
      payload.size() < kMinLowWaterMark ? 1 : std::min(payload.size(), kMaxLowWaterMark));
  // recv() is cheaper than recvmsg().
  if (payload.empty()) return socket_.async_read_some(buffers[1], std::move(handler));
  socket_.async_read_some(buffers, std::move(handler));
}

void Connection::set_low_water_mark(size_t size) {
  if (std::exchange(low_water_mark_, size) == size) return;
  // The kernel reports the socket as readable if it already has that many bytes.
  std::error_code ignored_error;
  socket_.set_option(Socket::receive_low_watermark(static_cast<int>(size)), ignored_error);
  if (size == 1 || std::exchange(is_low_water_mark_timed_, true)) return;
  low_water_mark_timer_.expires_after(kLowWaterMarkTimeout);
  low_water_mark_timer_.async_wait(
      bind_weakly(this, [](Connection& connection, const std::error_code&) {
        connection.is_low_water_mark_timed_ = false;
        connection.set_low_water_mark(1);
      }));
}

void Connection::complete_read(const std::error_code& error, size_t size) {
  if (owner_ == nullptr) return;
  if (error) return fail_connection(nullptr, error == asio::error::eof && !has_write_error_);
  counters_.received_bytes.fetch_add(size, std::memory_order_relaxed);
  decoder_.commit_bytes(size);
  while (std::optional<Frame> frame = decoder_.take_frame()) {
    if (!owner_->handle_frame(std::move(*frame))) fail_connection("unexpected frame");
    if (owner_ == nullptr) return;
  }
  if (decoder_.get_error() != nullptr) return fail_connection(decoder_.get_error());
  // Replies leave here, ahead of the speculative recv() in start_read().
  owner_->finish_read(size);
  start_read();
}

void Connection::flush_frames() {
  if (owner_ == nullptr || is_write_suspended_) return;
  owner_->fill_encoder(encoder_);
  if (encoder_.is_empty()) return;
  if (!write_frames()) {
    is_write_suspended_ = true;
    return socket_.async_wait(Socket::wait_write, bind_weakly(this, &Connection::resume_write));
  }
  owner_->fill_encoder(encoder_);
  if (encoder_.is_empty()) return;
  // Yields to the other connections of this thread.
  is_write_suspended_ = true;
  asio::post(socket_.get_executor(), [resume = bind_weakly(this, &Connection::resume_write)] {
    resume(std::error_code());
  });
}

bool Connection::write_frames() {
  const std::span<iovec> buffers = encoder_.get_buffers();
  const msghdr message{.msg_iov = buffers.data(), .msg_iovlen = buffers.size()};
  const ssize_t size = ::sendmsg(socket_.native_handle(), &message, MSG_NOSIGNAL);
  if (size < 0) {
    // Linux reports a reset that follows a FIN as EPIPE.
    has_write_error_ |= errno != EAGAIN && errno != EPIPE;
    // The reader reports the failure, after the frames that have already arrived.
    if (errno != EAGAIN) ::shutdown(socket_.native_handle(), SHUT_RDWR);
    return false;
  }
  counters_.sent_bytes.fetch_add(size, std::memory_order_relaxed);
  size_t offered_size = 0;
  for (const iovec& buffer : buffers) offered_size += buffer.iov_len;
  encoder_.consume_bytes(size);
  return static_cast<size_t>(size) == offered_size;
}

void Connection::resume_write(const std::error_code& /*error*/) {
  is_write_suspended_ = false;
  flush_frames();
}

void Connection::close_socket() {
  owner_ = nullptr;
  std::error_code ignored_error;
  socket_.close(ignored_error);
}

void Connection::set_abortive_close() {
  std::error_code ignored_error;
  socket_.set_option(Socket::linger(true, 0), ignored_error);
}

void Connection::fail_connection(const char* violation, bool is_orderly) {
  if (violation != nullptr) {
    set_abortive_close();
    counters_.record_rejection(fmt::format("node {}", to_index(peer_.node)), violation);
  }
  Owner* owner = owner_;
  close_socket();
  owner->handle_disconnection(is_orderly);
}

}  // namespace tidemark::transport
