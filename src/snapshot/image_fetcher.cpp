#include "snapshot/image_fetcher.h"

#include <spdlog/spdlog.h>

#include "common/files.h"
#include "snapshot/directory.h"
#include "snapshot/part_copier.h"

namespace tidemark {
namespace {

std::vector<PartDescription> list_damaged_files(const std::filesystem::path& directory,
                                                const Manifest& manifest, Rank rank) {
  std::vector<PartDescription> files;
  if (manifest.is_directory_shared) return files;
  for (const RankImage& image : decode_image_set(manifest.processes.value().image_set).images) {
    if (image.rank != rank) continue;
    for (const ImageFileDescription& file : {image.checkpoint, image.log}) {
      try {
        open_image_file(directory, file);
      } catch (const DamagedSnapshot&) {
        files.push_back(describe_image_copy(file));
      }
    }
  }
  return files;
}

}  // namespace

void ImageFetcher::fetch_image(const SnapshotFileName& manifest_name, Rank rank,
                               std::function<void()> on_finished) {
  fetches_[++fetch_count_] = {manifest_name, rank, std::move(on_finished)};
  list_missing_files(fetch_count_, "");
}

void ImageFetcher::handle_configuration() {
  // New IDs disregard what the disk thread still does for the previous epoch.
  for (auto& [id, fetch] : std::exchange(fetches_, {}))
    fetch_image(fetch.manifest_name, fetch.rank, std::move(fetch.on_finished));
}

void ImageFetcher::list_missing_files(uint64_t id, const std::string& manifest_text) {
  disk_thread_.post_task_with_continuation([this, id, manifest_text, directory = directory_,
                                            name = fetches_.at(id).manifest_name,
                                            rank = fetches_.at(id).rank] {
    std::vector<PartDescription> files;
    bool needs_manifest = false;
    try {
      if (!manifest_text.empty()) {
        create_durable_directories(directory);
        publish_file(directory / format_file_name(name), manifest_text, {.is_durable = true});
      }
      files =
          list_damaged_files(directory, decode_manifest(read_manifest_text(directory, name)), rank);
    } catch (const DamagedSnapshot&) {
      needs_manifest = manifest_text.empty();
    } catch (const std::exception& error) {
      spdlog::error("--resume {}: {}", directory.string(), error.what());
    }
    return [this, id, files, needs_manifest] {
      if (!fetches_.contains(id)) return;
      needs_manifest ? request_manifest(id) : copy_files(id, files, 0);
    };
  });
}

void ImageFetcher::request_manifest(uint64_t id) {
  calls_.call_others<ManifestList>(self_, ManifestQuery{}, [this, id](const auto& lists) {
    const std::string name = format_file_name(fetches_.at(id).manifest_name);
    for (const auto& [node, list] : lists) {
      if (list.texts.contains(name)) return list_missing_files(id, list.texts.at(name));
    }
    finish_fetch(id);
  });
}

void ImageFetcher::copy_files(uint64_t id, std::vector<PartDescription> files,
                              size_t member_index) {
  const std::vector<Member>& members = calls_.get_members();
  if (files.empty() || member_index == members.size()) return finish_fetch(id);
  const NodeId source = members[member_index].node;
  if (source == self_) return copy_files(id, std::move(files), member_index + 1);
  const CopyRequest request{files.back(), source, /*is_for_resume=*/true};
  const auto handle_reply = [=, this](const PeerReply& reply) mutable {
    if (!std::get<CopyErrors>(reply).errors.empty()) return copy_files(id, files, member_index + 1);
    files.pop_back();
    copy_files(id, files, 0);
  };
  copy_parts_in_turn(calls_, disk_thread_, calls_.get_epoch(), directory_, {request},
                     /*is_urgent=*/true, handle_reply);
}

void ImageFetcher::finish_fetch(uint64_t id) { fetches_.extract(id).mapped().on_finished(); }

}  // namespace tidemark
