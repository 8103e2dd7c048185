// The generations in a snapshot directory, which is shared or local to a host. Several processes
// may call these functions at once, also nodes that have been evicted. They block, and throw
// std::exception.
#pragma once

#include <set>

#include "snapshot/generation.h"

namespace tidemark {

// Creates the directory and its ancestors durably. Other users cannot write to a new directory.
void create_snapshot_directory(const std::filesystem::path& directory);

// Says why its file system keeps no images or undo records from other users, or returns an empty
// string.
std::string find_privacy_error(const std::filesystem::path& directory);

// In ascending order, so a manifest precedes its parts. Empty if the directory does not exist.
std::set<SnapshotFileName> list_files(const std::filesystem::path& directory);
// The highest barrier first. Empty if the directory does not exist.
std::vector<SnapshotFileName> list_manifests(const std::filesystem::path& directory);

// The highest barrier first.
using ManifestMap = std::map<SnapshotFileName, Manifest, std::greater<>>;
// Omits the damaged ones.
ManifestMap read_intact_manifests(const std::filesystem::path& directory);
// The lineages that no other one continues, with their newest manifests.
std::map<uint64_t, SnapshotFileName> find_final_lineages(const ManifestMap& manifests);
// Throws if the manifests stem from jobs of which neither continues the other. The texts are by
// file name, and `directory` is for the message.
void check_single_lineage(const std::filesystem::path& directory,
                          const std::map<std::string, std::string>& manifest_texts);

// Skips damaged generations with a warning. Throws if none is left, and at any other error.
Generation open_newest_generation(const std::filesystem::path& directory);
// `errors` has "; " and a reason for each generation that was skipped.
void log_skipped_generations(uint64_t used_barrier_count, const std::string& errors);
[[noreturn]] void throw_no_generation(const std::filesystem::path& directory,
                                      const std::string& errors);

SnapshotFileName generate_file_name(uint64_t barrier_count, SnapshotFileKind kind);

// Makes a snapshot whose parts are durable a generation, atomically. Returns its manifest's path.
// The directory must have one of the parts at least. The incomplete file is in `staging_directory`.
std::filesystem::path publish_generation(const std::filesystem::path& directory,
                                         const Manifest& manifest,
                                         const std::filesystem::path& staging_directory);

// Whether the directory has an entry for `part`, intact or not.
bool has_part(const std::filesystem::path& directory, const PartDescription& part);
// The number of parts that the directory lacks, because other hosts have them.
size_t count_remote_parts(const std::filesystem::path& directory, const Manifest& manifest);

}  // namespace tidemark
