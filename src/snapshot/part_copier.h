#pragma once

#include "snapshot/disk_thread.h"
#include "snapshot/peer_calls.h"

namespace tidemark {

// A file of an image is copied like a part.
PartDescription describe_image_copy(const ImageFileDescription& file);
// Answers a ChunkRequest from `directory`. It blocks, and returns errors in the reply.
ChunkReply read_part_chunk(const std::filesystem::path& directory, const ChunkRequest& request);

// Answers a CopyRequest: fetches the part into `directory`, verifies it, and makes it durable. The
// end of the epoch abandons the copy without a reply.
void copy_part(PeerCalls& calls, DiskThread& disk_thread, const std::filesystem::path& directory,
               const CopyRequest& request, PeerCalls::ReplyHandler send_reply);

}  // namespace tidemark
