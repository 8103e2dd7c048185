// Reads and writes frames on an authenticated socket. Used on the thread of its io_context only.
#pragma once

#include <asio/steady_timer.hpp>
#include <memory>

#include "transport/context.h"
#include "transport/frame.h"
#include "transport/socket.h"

namespace tidemark::transport {

class Connection : public std::enable_shared_from_this<Connection> {
 public:
  // Calls close_socket() before it is destroyed, and may do so from any callback.
  class Owner {
   public:
    // Appends frames until `encoder` is full or there are no more.
    virtual void fill_encoder(FrameEncoder& encoder) = 0;
    // Returns false if `frame` violates the protocol.
    virtual bool handle_frame(Frame frame) = 0;
    // Follows the frames, if any, of one read of `size` bytes.
    virtual void finish_read(size_t size) = 0;
    // Reading pauses while this is false.
    virtual bool can_accept_frames() const { return true; }
    // The connection has failed and is closed. `is_orderly` means that the peer's FIN ended it.
    virtual void handle_disconnection(bool is_orderly) = 0;

   protected:
    ~Owner() = default;
  };

  // Takes the socket of `session`, and derives the keys or seeds from its TLS state.
  Connection(asio::io_context& io_context, Session& session, size_t read_ahead_size,
             Counters& counters, Owner& owner);

  void start_read();
  // Writes what the owner has, at once unless the socket is full.
  void flush_frames();
  // No callback follows.
  void close_socket();
  // Makes close_socket() send a reset, because the peer takes a FIN as evidence of an exit.
  void set_abortive_close();
  bool has_partial_payload() const { return decoder_.has_partial_payload(); }

 private:
  void set_low_water_mark(size_t size);
  void complete_read(const std::error_code& error, size_t size);
  // Makes one system call, and returns false if the socket did not take all of its bytes.
  bool write_frames();
  void resume_write(const std::error_code& error);
  // `violation` is null unless the peer's stream was malformed.
  void fail_connection(const char* violation, bool is_orderly = false);

  Peer peer_;
  Counters& counters_;
  Owner* owner_;
  FrameEncoder encoder_;
  FrameDecoder decoder_;
  Socket socket_;
  asio::steady_timer read_timer_;
  asio::steady_timer low_water_mark_timer_;
  // The socket's SO_RCVLOWAT. While it exceeds 1, `low_water_mark_timer_` is pending.
  size_t low_water_mark_ = 1;
  bool is_low_water_mark_timed_ = false;
  bool is_write_suspended_ = false;
  // A write has consumed the socket's error, so a read reports the end of the stream without a FIN.
  bool has_write_error_ = false;
};

}  // namespace tidemark::transport
