#include "snapshot/manifest_builder.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "snapshot/file_states.h"

namespace tidemark {
namespace {

SnapshotProcesses describe_processes(const OwnedDirectory& directory, const Manifest& manifest,
                                     const ImageSet& images) {
  SnapshotProcesses processes{images.missing_reason};
  if (processes.has_images() && !manifest.is_directory_shared &&
      std::ranges::count(images.images, 0, &RankImage::disk_id) != 0) {
    processes.missing_reason =
        "the --snapshot-directory is neither shared nor on each host's own disk";
  } else if (processes.has_images() && images.images.size() != manifest.header.worker_count) {
    processes.missing_reason = "only some ranks pass TDM_RESTARTABLE or TDM_RESUMABLE";
  }
  if (!processes.has_images()) {
    for (const std::string& name : images.list_file_names())
      ::unlink((directory.path / name).c_str());
    return processes;
  }
  processes.build_id = images.build_id;
  processes.file_names = images.list_file_names();
  processes.image_set = encode_image_set(images);
  const UndoDirectory journal(directory.path, directory.lineage_id);
  const uint64_t barrier_count = manifest.header.barrier_count;
  const FileStates states = manifest.is_directory_shared
                                ? describe_used_files(journal, barrier_count, images)
                                : FileStates{};
  journal.add_generation(barrier_count, encode_value(states), processes);
  return processes;
}

// The coordinator has built `header` at the release, which precedes the ranks' cuts.
void add_state_of_cuts(SnapshotHeader& header, const ImageSet& images) {
  std::map<BlockId, Region> regions;
  for (const Region& region : std::exchange(header.regions, {}))
    regions.emplace(region.first_block, region);
  for (const Region& region : images.new_regions) regions.emplace(region.first_block, region);
  for (const auto& [first_block, region] : regions) header.regions.push_back(region);
}

}  // namespace

Publication begin_publication(NodeId self, const OwnedDirectory& directory, Manifest manifest,
                              const std::vector<std::string>& descriptions) {
  std::string error;
  ImageSet images;
  std::map<uint32_t, PartDescription> parts_by_node;
  for (const std::string& description : descriptions) {
    const auto json = nlohmann::json::parse(description);
    if (json.is_string()) {
      error = json;
    } else {
      parts_by_node[json.at("node")] = json;
      if (!json.contains("image_set")) continue;
      const ImageSet part_images = decode_image_set(json.at("image_set"));
      merge_result(manifest.header.unverified_result, part_images.unverified_result);
      images.merge_images(part_images);
      if (error.empty()) error = json.at("image_error");
    }
  }
  for (const auto& [node, part] : parts_by_node) manifest.parts.push_back(part);
  add_state_of_cuts(manifest.header, images);
  manifest.predecessor_checksum = directory.predecessor_checksum;
  manifest.is_directory_shared = count_remote_parts(directory.path, manifest) == 0;
  if (!error.empty()) images.missing_reason = error;
  try {
    if (!images.is_empty()) manifest.processes = describe_processes(directory, manifest, images);
  } catch (const std::exception& exception) {
    error = exception.what();
  }
  if (error.empty() && manifest.header.stops_job && manifest.processes &&
      !manifest.processes->has_images()) {
    error = "its processes could not continue: " + manifest.processes->missing_reason;
  }
  Publication publication(directory.path, manifest, error);
  if (error.empty())
    publication.add_inventory(self, directory.publish_manifest(publication.build_request()));
  return publication;
}

}  // namespace tidemark
