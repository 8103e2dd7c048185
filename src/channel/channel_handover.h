// Passes a worker's channel to a program that no launcher has started; see singleton_job.h.
#pragma once

#include <string>

namespace tidemark {

// The proxy inherits its end of the socket with this number.
inline constexpr int kHandoverDescriptor = 9;

// Runs as the worker of a job: sends its channel, and returns once the receiver has exited. Throws
// std::exception.
void run_channel_proxy();

// Returns the received descriptors in the format of kChannelVariable, or an empty string if the
// socket was closed first.
std::string receive_channel(int socket);

}  // namespace tidemark
