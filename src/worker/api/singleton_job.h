#pragma once

#include <string>

namespace tidemark {

// Starts a job of one node, without fault tolerance, whose only worker is this process. The job
// ends with the process. Returns the channel in the format of kChannelVariable.
//
// Throws std::exception, also if this process is one of several copies of the program, each of
// which would take itself for rank 0.
std::string start_singleton_job();

}  // namespace tidemark
