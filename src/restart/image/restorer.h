// Replaces all memory of this process with an image.
#pragma once

#include <string_view>

#include "restart/image/image_format.h"

namespace tidemark {

// The exit status of a process whose restore failed after its memory was replaced.
constexpr int kRestoreFailureStatus = 70;

// What ImageHeader::entry_address receives. It and the message lie in `restorer_range`, which the
// restored process must unmap.
struct RestorerResult {
  AddressRange restorer_range;
  std::string_view message;
};

// Blocks all signals, and continues at the image's entry. Throws std::system_error only while the
// process is unchanged. It closes the descriptor of `external`.
[[noreturn]] void replace_memory(int descriptor, const ImageIndex& index, std::string_view message,
                                 const ExternalData& external);

// Ends the process with a message if `result`, of a raw system call, is an error.
void check_restore_step(long result, std::string_view operation);

}  // namespace tidemark
