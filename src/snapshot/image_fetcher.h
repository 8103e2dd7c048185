#pragma once

#include "snapshot/disk_thread.h"
#include "snapshot/peer_calls.h"

namespace tidemark {

// Copies a rank's image and its manifest from the other members into this node's `--resume`
// directory, unless it has them. A fetch outlasts epochs.
class ImageFetcher {
 public:
  ImageFetcher(PeerCalls& calls, DiskThread& disk_thread, NodeId self,
               std::filesystem::path directory)
      : calls_(calls), disk_thread_(disk_thread), self_(self), directory_(std::move(directory)) {}

  // `on_finished` also follows a failure, which the opening of the files then reports.
  void fetch_image(const SnapshotFileName& manifest_name, Rank rank,
                   std::function<void()> on_finished);
  // Follows PeerCalls::handle_configuration().
  void handle_configuration();

 private:
  struct Fetch {
    SnapshotFileName manifest_name;
    Rank rank{};
    std::function<void()> on_finished;
  };

  // `manifest_text` is that of another member, or empty.
  void list_missing_files(uint64_t id, const std::string& manifest_text);
  void request_manifest(uint64_t id);
  // Tries the members from `member_index` on for the last of `files`.
  void copy_files(uint64_t id, std::vector<PartDescription> files, size_t member_index);
  void finish_fetch(uint64_t id);

  PeerCalls& calls_;
  DiskThread& disk_thread_;
  const NodeId self_;
  const std::filesystem::path directory_;
  std::map<uint64_t, Fetch> fetches_;
  uint64_t fetch_count_ = 0;
};

}  // namespace tidemark
