#pragma once

#include "snapshot/disk_thread.h"
#include "snapshot/peer_calls.h"

namespace tidemark {

// A file of an image is copied like a part.
PartDescription describe_image_copy(const ImageFileDescription& file);
// Answers a ChunkRequest from `directory`. It blocks, and returns errors in the reply.
ChunkReply read_part_chunk(const std::filesystem::path& directory, const ChunkRequest& request);

// Fetches each of `copies` into `directory`, verifies it, and makes it durable. `send_reply` gets
// CopyErrors. Without `is_urgent`, the copies leave room on the link for the job's messages. The
// end of `epoch` abandons them, perhaps without a reply.
void copy_parts_in_turn(PeerCalls& calls, DiskThread& disk_thread, Epoch epoch,
                        const std::filesystem::path& directory, std::vector<CopyRequest> copies,
                        bool is_urgent, PeerCalls::ReplyHandler send_reply);

}  // namespace tidemark
