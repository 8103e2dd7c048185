#include "snapshot/publication.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "snapshot/part_copier.h"

namespace tidemark {

Publication::Publication(std::filesystem::path directory, const Manifest& manifest,
                         std::string error)
    : directory_(std::move(directory)),
      barrier_count_(manifest.header.barrier_count),
      manifest_text_(encode_manifest(manifest)),
      manifest_name_(format_file_name(compute_manifest_name(barrier_count_, manifest_text_))),
      error_(std::move(error)),
      stops_job_(manifest.header.stops_job),
      parts_(manifest.parts) {
  std::vector<std::string>& part_names = total_.generations[manifest_name_];
  for (const PartDescription& part : manifest.parts) part_names.push_back(part.file_name);
  if (!manifest.processes) return;
  std::ranges::copy(manifest.processes->file_names, std::back_inserter(part_names));
  missing_image_reason_ = manifest.processes->missing_reason;
  if (!manifest.processes->has_images() || manifest.is_directory_shared) return;
  std::ranges::transform(decode_image_set(manifest.processes->image_set).list_files(),
                         std::back_inserter(parts_), describe_image_copy);
}

PublishRequest Publication::build_request() const {
  PublishRequest request{manifest_text_};
  for (const auto& [name, part_names] : total_.generations) request.known_names.insert(name);
  return request;
}

void Publication::add_inventory(NodeId node, const Inventory& inventory) {
  nodes_.insert(node);
  for (const std::string& name : inventory.intact_parts) holders_[name].insert(node);
  total_.generations.insert(inventory.generations.begin(), inventory.generations.end());
  total_.intact_parts.insert(inventory.intact_parts.begin(), inventory.intact_parts.end());
  total_.generations_with_images.insert(inventory.generations_with_images.begin(),
                                        inventory.generations_with_images.end());
  record_error(inventory.error);
  if (!remote_part_count_) remote_part_count_ = list_missing_parts(manifest_name_).size();
}

void Publication::record_error(const std::string& error) {
  if (error_.empty()) error_ = error;
}

std::vector<std::string> Publication::list_missing_parts(const std::string& manifest_name) const {
  std::vector<std::string> names = total_.generations.at(manifest_name);
  std::erase_if(names, [&](const std::string& name) { return total_.intact_parts.contains(name); });
  return names;
}

CopyPlan Publication::plan_copies() const {
  CopyPlan plan;
  if (!get_outcome().error.empty()) return plan;
  for (const PartDescription& part : parts_) {
    if (part.size_bytes == 0) continue;
    const std::set<NodeId>& holders = holders_.at(part.file_name);
    const auto has_part = [&](NodeId node) { return holders.contains(node); };
    const NodeId source = *holders.begin();
    auto target = std::find_if_not(nodes_.find(source), nodes_.end(), has_part);
    if (target == nodes_.end()) target = std::ranges::find_if_not(nodes_, has_part);
    if (target != nodes_.end()) plan.copies[*target].push_back({part, source});
  }
  return plan;
}

SnapshotOutcome Publication::get_outcome() const {
  if (has_error()) return {barrier_count_, "", error_};
  if (!lacks_parts()) return {barrier_count_, directory_ / manifest_name_};
  return {barrier_count_, "",
          fmt::format("{} has been removed or damaged",
                      (directory_ / list_missing_parts(manifest_name_).front()).string())};
}

std::set<std::string> Publication::select_kept_names() const {
  // Whether a generation is complete, and its manifest.
  std::optional<std::pair<bool, SnapshotFileName>> best;
  std::optional<std::pair<bool, SnapshotFileName>> best_with_images;
  for (const auto& [name, part_names] : total_.generations) {
    const std::pair candidate(list_missing_parts(name).empty(), parse_file_name(name).value());
    if (candidate.second.barrier_count >= barrier_count_) continue;
    if (candidate > best) best = candidate;
    if (total_.generations_with_images.contains(name) && candidate > best_with_images)
      best_with_images = candidate;
  }
  std::set<std::string> names;
  for (const auto& generation : {best, best_with_images}) {
    if (!generation) continue;
    const std::string manifest_name = format_file_name(generation->second);
    const std::vector<std::string>& part_names = total_.generations.at(manifest_name);
    names.insert(part_names.begin(), part_names.end());
    names.insert(manifest_name);
  }
  return names;
}

SnapshotResult Publication::build_result() const {
  if (get_outcome().error.empty()) return {barrier_count_, select_kept_names()};
  std::vector<std::string> names = total_.generations.at(manifest_name_);
  names.insert(names.begin(), manifest_name_);
  return {barrier_count_, {}, names};
}

std::string Publication::find_resume_obstacle() const {
  if (const std::string error = get_outcome().error; !error.empty())
    return fmt::format("the snapshot of barrier {} has failed: {}", barrier_count_, error);
  if (missing_image_reason_.empty()) return {};
  return fmt::format("the snapshot of barrier {} lacks its processes: {}", barrier_count_,
                     missing_image_reason_);
}

void Publication::log_outcome() const {
  const SnapshotOutcome outcome = get_outcome();
  if (outcome.error.empty() && !missing_image_reason_.empty()) {
    spdlog::warn("--resume cannot continue the processes from the snapshot of barrier {}: {}",
                 barrier_count_, missing_image_reason_);
  }
  if (!outcome.error.empty()) {
    spdlog::error("the snapshot of barrier {} FAILED, and the job continues: {}", barrier_count_,
                  outcome.error);
  } else if (remote_part_count_ == 0) {
    spdlog::warn("wrote the snapshot {}", outcome.manifest_path);
  } else {
    spdlog::warn("wrote the snapshot {}; {} of its {} parts are on the disks of other hosts",
                 outcome.manifest_path, remote_part_count_.value(),
                 total_.generations.at(manifest_name_).size());
  }
}

}  // namespace tidemark
