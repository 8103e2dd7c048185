// Sockets are created here because Asio cannot set close-on-exec atomically.
#pragma once

#include <asio/ip/tcp.hpp>

#include "common/posix.h"

namespace tidemark::transport {

using Socket = asio::ip::tcp::socket;
using Endpoint = asio::ip::tcp::endpoint;

// Non-blocking and closed on exec. On failure the descriptor is negative and errno is set.
FileDescriptor create_socket(const Endpoint& endpoint);
FileDescriptor accept_socket(int listener, Endpoint& remote_endpoint);

// Sets the options of a connection and registers it with `io_context`.
Socket adopt_socket(asio::io_context& io_context, FileDescriptor descriptor);

// Whether the peer's kernel has acknowledged every byte that was written to `socket`.
bool is_send_queue_empty(Socket& socket);

// Returns an IPv4 address also if the socket has mapped it to IPv6.
asio::ip::address get_local_address(const Socket& socket);

std::string format_endpoint(const Endpoint& endpoint);

}  // namespace tidemark::transport
