// The start of a process that its node has told to restore a checkpoint.
#pragma once

#include <string>

#include "common/posix.h"
#include "worker/restart/invocation.h"

namespace tidemark {

// What such a process passes to the image that replaces it.
struct RestoreInputs {
  // In the format of kChannelVariable.
  std::string channel_descriptors;
  FileDescriptor checkpoint;
  FileDescriptor log;
  Invocation invocation;
  bool is_input_from_wrapper = false;
};

// For a constructor of the library, which passes the arguments of main(). If kRestoreVariable is
// set and this is the program that took the checkpoint, it does not return: it replaces the process
// with the image, or reports why it cannot.
void restore_checkpoint_if_requested(char** arguments, char** environment);
// For tdm_init_worker. It does the same for a program that the constructor has not recognized.
void restore_deferred_checkpoint();
// Follows it, and precedes the connection to the node. See standard_streams.h.
void prepare_standard_streams();

// Decodes the message with which save_image() returns in the restored process.
RestoreInputs decode_restore_inputs(const std::string& message);

// The invocation of the process that first ran this program, before any restore. Like that of
// RestoreInputs, it ends with the values of that process's PathVariables.
Invocation get_first_invocation();

}  // namespace tidemark
