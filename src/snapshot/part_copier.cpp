#include "snapshot/part_copier.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "common/files.h"
#include "snapshot/directory.h"

namespace tidemark {
namespace {

constexpr uint64_t kChunkSizeBytes = uint64_t{2} << 20;

// One chunk is on the link or on its way to the disk at a time, so the job's own messages pass.
class PartCopy : public std::enable_shared_from_this<PartCopy> {
 public:
  PartCopy(PeerCalls& calls, DiskThread& disk_thread, std::filesystem::path directory,
           const CopyRequest& request, PeerCalls::ReplyHandler send_reply)
      : calls_(calls),
        disk_thread_(disk_thread),
        epoch_(calls.get_epoch()),
        directory_(std::move(directory)),
        request_(request),
        temporary_name_(format_file_name(
            generate_file_name(parse_file_name(request.part.file_name).value().barrier_count,
                               SnapshotFileKind::temporary))),
        send_reply_(std::move(send_reply)) {}

  void request_chunk() {
    calls_.call_node<ChunkReply>(
        request_.source,
        ChunkRequest{request_.part.file_name, offset_,
                     std::min(kChunkSizeBytes, request_.part.size_bytes - offset_),
                     request_.is_for_resume},
        [self = shared_from_this()](const ChunkReply& reply) { self->handle_chunk(reply); });
  }

 private:
  void handle_chunk(const ChunkReply& reply) {
    disk_thread_.post_task_with_continuation([self = shared_from_this(), reply] {
      return [self, error = self->store_chunk(reply)] {
        if (self->calls_.get_epoch() != self->epoch_) return;
        if (error.empty() && self->offset_ < self->request_.part.size_bytes)
          return self->request_chunk();
        self->send_reply_(CopyReply{error});
      };
    });
  }

  // On the disk thread. Returns the error.
  std::string store_chunk(const ChunkReply& reply) try {
    if (!reply.error.empty()) throw std::runtime_error(reply.error);
    const File file(directory_ / temporary_name_,
                    O_WRONLY | O_APPEND | (offset_ == 0 ? O_CREAT | O_EXCL : 0));
    file.append_bytes(reply.bytes.get_view());
    offset_ += reply.bytes.size();
    if (offset_ < request_.part.size_bytes) return {};
    spdlog::debug("synchronizing a copy of {}", request_.part.file_name);
    file.sync_to_disk();
    PartDescription copy = request_.part;
    copy.file_name = temporary_name_;
    if (parse_file_name(request_.part.file_name).value().kind == SnapshotFileKind::image) {
      open_image_file(directory_, {copy.file_name, copy.size_bytes, copy.index_checksum});
    } else {
      Part(directory_, copy).verify_pages();
    }
    std::filesystem::rename(directory_ / temporary_name_, directory_ / request_.part.file_name);
    sync_directory(directory_);
    spdlog::debug("copied {} from node {}", request_.part.file_name, to_index(request_.source));
    return {};
  } catch (const std::exception& error) {
    ::unlink((directory_ / temporary_name_).c_str());
    return error.what();
  }

  PeerCalls& calls_;
  DiskThread& disk_thread_;
  const Epoch epoch_;
  const std::filesystem::path directory_;
  const CopyRequest request_;
  const std::string temporary_name_;
  const PeerCalls::ReplyHandler send_reply_;
  uint64_t offset_ = 0;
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

void copy_part(PeerCalls& calls, DiskThread& disk_thread, const std::filesystem::path& directory,
               const CopyRequest& request, PeerCalls::ReplyHandler send_reply) {
  std::make_shared<PartCopy>(calls, disk_thread, directory, request, std::move(send_reply))
      ->request_chunk();
}

}  // namespace tidemark
