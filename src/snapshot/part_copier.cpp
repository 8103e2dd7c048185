#include "snapshot/part_copier.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "common/files.h"
#include "snapshot/directory.h"

namespace tidemark {
namespace {

constexpr uint64_t kChunkSizeBytes = uint64_t{256} << 10;
// The chunks that are on the link or on their way to the disk. Each round trip of the job's steps
// waits behind them; see journal/decisions/snapshot-traffic.md.
constexpr size_t kWindowChunkCount = 2;
constexpr size_t kUrgentWindowChunkCount = 16;

// The temporary file of one copy. Only the disk thread accesses it.
class PartialCopy {
 public:
  PartialCopy(std::filesystem::path directory, PartDescription part)
      : directory_(std::move(directory)), part_(std::move(part)) {}
  PartialCopy(const PartialCopy&) = delete;

  // Chunks arrive in any order. Returns the first error of this copy, or an empty string.
  std::string store_chunk(uint64_t offset, const ChunkReply& reply) {
    if (!error_.empty()) return error_;
    try {
      if (!reply.error.empty()) throw std::runtime_error(reply.error);
      const File file(directory_ / temporary_name_,
                      O_WRONLY | (stored_bytes_ == 0 ? O_CREAT | O_EXCL : 0));
      file.write_at(offset, reply.bytes.get_view());
      stored_bytes_ += reply.bytes.size();
      if (stored_bytes_ == part_.size_bytes) publish_copy(file);
    } catch (const std::exception& error) {
      ::unlink((directory_ / temporary_name_).c_str());
      error_ = error.what();
    }
    return error_;
  }

 private:
  void publish_copy(const File& file) const {
    spdlog::debug("synchronizing a copy of {}", part_.file_name);
    file.sync_to_disk();
    PartDescription copy = part_;
    copy.file_name = temporary_name_;
    if (name_.kind == SnapshotFileKind::image) {
      open_image_file(directory_, {copy.file_name, copy.size_bytes, copy.index_checksum});
    } else {
      Part(directory_, copy).verify_pages();
    }
    std::filesystem::rename(directory_ / temporary_name_, directory_ / part_.file_name);
    sync_directory(directory_);
    spdlog::debug("copied {}", part_.file_name);
  }

  const std::filesystem::path directory_;
  const PartDescription part_;
  const SnapshotFileName name_ = parse_file_name(part_.file_name).value();
  const std::string temporary_name_ =
      format_file_name(generate_file_name(name_.barrier_count, SnapshotFileKind::temporary));
  uint64_t stored_bytes_ = 0;
  std::string error_;
};

// All copies share one window.
struct CopyQueue : std::enable_shared_from_this<CopyQueue> {
  CopyQueue(PeerCalls& calls, DiskThread& disk_thread) : calls(calls), disk_thread(disk_thread) {}

  void fill_window() {
    while (index < copies.size() && open_chunk_count < window_chunk_count) {
      const CopyRequest& request = copies[index];
      if (offset == request.part.size_bytes || result.errors.contains(request.part.file_name)) {
        ++index;
        offset = 0;
      } else if (calls.get_epoch() != epoch) {
        // The source need not be a member of another epoch.
        result.errors[request.part.file_name] = "the epoch has ended";
      } else {
        request_chunk(request);
      }
    }
    if (open_chunk_count == 0) send_reply(result);
  }

  void request_chunk(const CopyRequest& request) {
    if (offset == 0) copy = std::make_shared<PartialCopy>(directory, request.part);
    const ChunkRequest chunk{request.part.file_name, offset,
                             std::min(kChunkSizeBytes, request.part.size_bytes - offset),
                             request.is_for_resume};
    offset += chunk.size_bytes;
    ++open_chunk_count;
    calls.call_node<ChunkReply>(
        request.source, chunk, [self = shared_from_this(), copy = copy, chunk](ChunkReply reply) {
          self->disk_thread.post_task_with_continuation([=, reply = std::move(reply)] {
            return std::bind_front(&CopyQueue::finish_chunk, self, chunk.file_name,
                                   copy->store_chunk(chunk.offset, reply));
          });
        });
  }

  void finish_chunk(const std::string& file_name, const std::string& error) {
    if (calls.get_epoch() != epoch) return;
    if (!error.empty()) result.errors[file_name] = error;
    --open_chunk_count;
    fill_window();
  }

  PeerCalls& calls;
  DiskThread& disk_thread;
  Epoch epoch{};
  std::filesystem::path directory;
  std::vector<CopyRequest> copies;
  size_t window_chunk_count = 0;
  PeerCalls::ReplyHandler send_reply;
  // These three describe the next chunk to request.
  size_t index = 0;
  uint64_t offset = 0;
  std::shared_ptr<PartialCopy> copy;
  size_t open_chunk_count = 0;
  CopyErrors result;
};

}  // namespace

PartDescription describe_image_copy(const ImageFileDescription& file) {
  return {
      .file_name = file.file_name, .size_bytes = file.size_bytes, .index_checksum = file.checksum};
}

ChunkReply read_part_chunk(const std::filesystem::path& directory,
                           const ChunkRequest& request) try {
  const File file(directory / request.file_name, O_RDONLY);
  return {Bytes::create(request.size_bytes,
                        [&](auto target) { file.read_bytes(request.offset, target); })};
} catch (const std::exception& error) {
  return {{}, error.what()};
}

void copy_parts_in_turn(PeerCalls& calls, DiskThread& disk_thread, Epoch epoch,
                        const std::filesystem::path& directory, std::vector<CopyRequest> copies,
                        bool is_urgent, PeerCalls::ReplyHandler send_reply) {
  const auto queue = std::make_shared<CopyQueue>(calls, disk_thread);
  queue->epoch = epoch;
  queue->directory = directory;
  queue->copies = std::move(copies);
  queue->window_chunk_count = is_urgent ? kUrgentWindowChunkCount : kWindowChunkCount;
  queue->send_reply = std::move(send_reply);
  queue->fill_window();
}

}  // namespace tidemark
