#include "snapshot/directory.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <algorithm>
#include <random>

#include "common/files.h"
#include "snapshot/directory_reader.h"

namespace tidemark {

void create_snapshot_directory(const std::filesystem::path& directory) {
  create_durable_directories(directory, S_IRWXU | S_IRGRP | S_IXGRP | S_IROTH | S_IXOTH);
}

std::string find_privacy_error(const std::filesystem::path& directory) {
  const std::filesystem::path path =
      directory / fmt::format("probe-{:016x}", generate_file_name(0, {}).id);
  struct stat status {};
  const bool has_status =
      ::mkdir(path.c_str(), S_IRWXU) == 0 && ::lstat(path.c_str(), &status) == 0;
  ::rmdir(path.c_str());
  if (!has_status || is_private_directory(status)) return {};
  return fmt::format(
      "--snapshot-directory {} gives the new directories of user {} the owner {} and mode {:04o}, "
      "as root squash does, so other users could replace the program's images; run the job as "
      "another user, or choose another directory",
      directory.string(), ::geteuid(), status.st_uid, status.st_mode & ALLPERMS);
}

std::set<SnapshotFileName> list_files(const std::filesystem::path& directory) {
  std::set<SnapshotFileName> names;
  if (!std::filesystem::exists(directory)) return names;
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    if (const auto name = parse_file_name(entry.path().filename())) names.insert(*name);
  }
  return names;
}

std::vector<SnapshotFileName> list_manifests(const std::filesystem::path& directory) {
  const std::set<SnapshotFileName> names = list_files(directory);
  std::vector<SnapshotFileName> manifests;
  std::copy_if(names.rbegin(), names.rend(), std::back_inserter(manifests),
               [](const auto& name) { return name.kind == SnapshotFileKind::manifest; });
  return manifests;
}

ManifestMap read_intact_manifests(const std::filesystem::path& directory) {
  ManifestMap manifests;
  for (const SnapshotFileName& name : list_manifests(directory)) {
    try {
      manifests[name] = decode_manifest(read_manifest_text(directory, name));
    } catch (const DamagedSnapshot&) {
      continue;
    }
  }
  return manifests;
}

std::map<uint64_t, SnapshotFileName> find_final_lineages(const ManifestMap& manifests) {
  std::map<uint64_t, SnapshotFileName> newest_names;
  std::set<uint64_t> predecessor_checksums;
  for (const auto& [name, manifest] : manifests) {
    newest_names.try_emplace(manifest.lineage_id, name);
    predecessor_checksums.insert(manifest.predecessor_checksum);
  }
  std::erase_if(newest_names,
                [&](const auto& entry) { return predecessor_checksums.contains(entry.second.id); });
  return newest_names;
}

void check_single_lineage(const std::filesystem::path& directory,
                          const std::map<std::string, std::string>& manifest_texts) {
  ManifestMap manifests;
  for (const auto& [name, text] : manifest_texts) {
    manifests[parse_file_name(name).value()] = parse_manifest(directory / name, text);
  }
  std::vector<std::string> paths;
  for (const auto& [lineage_id, name] : find_final_lineages(manifests)) {
    paths.push_back(directory / format_file_name(name));
  }
  if (paths.size() < 2) return;
  throw std::runtime_error(fmt::format(
      "{} and {} are snapshots of different jobs, and neither names the other as its predecessor; "
      "move those of the unwanted job out of {} on all hosts",
      paths.front(), paths.back(), directory.string()));
}

Generation open_newest_generation(const std::filesystem::path& directory) {
  check_single_lineage(directory, DirectoryReader(directory).answer_request(ManifestQuery{}).texts);
  std::string errors;
  for (const SnapshotFileName& name : list_manifests(directory)) {
    try {
      Generation generation(directory, name);
      log_skipped_generations(name.barrier_count, errors);
      return generation;
    } catch (const DamagedSnapshot& error) {
      errors += fmt::format("; {}", error.what());
    }
  }
  throw_no_generation(directory, errors);
}

void log_skipped_generations(uint64_t used_barrier_count, const std::string& errors) {
  if (errors.empty()) return;
  spdlog::warn("using the previous generation, of barrier {}{}", used_barrier_count, errors);
}

void throw_no_generation(const std::filesystem::path& directory, const std::string& errors) {
  throw DamagedSnapshot(fmt::format("{} has no complete snapshot{}", directory.string(), errors));
}

SnapshotFileName generate_file_name(uint64_t barrier_count, SnapshotFileKind kind) {
  std::random_device device;
  return {barrier_count, kind, std::uniform_int_distribution<uint64_t>()(device)};
}

std::filesystem::path publish_generation(const std::filesystem::path& directory,
                                         const Manifest& manifest,
                                         const std::filesystem::path& staging_directory) {
  const std::string text = encode_manifest(manifest);
  if (text.size() > kMaxManifestSize) {
    throw std::runtime_error(fmt::format(
        "its manifest would have {} bytes, and the limit is {}; reduce or broadcast less data "
        "at this barrier",
        text.size(), kMaxManifestSize));
  }
  const SnapshotFileName name = compute_manifest_name(manifest.header.barrier_count, text);
  std::filesystem::path path = directory / format_file_name(name);
  const SnapshotFileName temporary_name =
      generate_file_name(name.barrier_count, SnapshotFileKind::temporary);
  publish_file(
      path, text,
      {.is_durable = true, .temporary_path = staging_directory / format_file_name(temporary_name)});
  try {
    // A coordinator may continue long after its eviction.
    if (count_remote_parts(directory, manifest) == manifest.parts.size()) {
      throw DamagedSnapshot(fmt::format("the parts of {} have been removed", path.string()));
    }
    return path;
  } catch (const std::exception&) {
    ::unlink(path.c_str());
    throw;
  }
}

bool has_part(const std::filesystem::path& directory, const PartDescription& part) {
  // Opening the part reports any other error.
  std::error_code ignored_error;
  return std::filesystem::status(directory / part.file_name, ignored_error).type() !=
         std::filesystem::file_type::not_found;
}

size_t count_remote_parts(const std::filesystem::path& directory, const Manifest& manifest) {
  return std::ranges::count_if(
      manifest.parts, [&](const PartDescription& part) { return !has_part(directory, part); });
}

}  // namespace tidemark
