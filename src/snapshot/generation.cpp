#include "snapshot/generation.h"

#include <fcntl.h>
#include <fmt/format.h>

namespace tidemark {
namespace {

constexpr size_t kMaxOpenPartCount = 1000;

}  // namespace

std::string read_manifest_text(const std::filesystem::path& directory,
                               const SnapshotFileName& name) {
  const std::filesystem::path path = directory / format_file_name(name);
  const File file(path, O_RDONLY);
  std::string text(std::min(file.get_size(), kMaxManifestSize), '\0');
  const std::span<std::byte> bytes = std::as_writable_bytes(std::span(text));
  file.read_bytes(0, bytes);
  if (compute_snapshot_checksum(bytes) != name.id) {
    throw DamagedSnapshot(path.string() + " does not match the checksum in its name");
  }
  return text;
}

Manifest parse_manifest(const std::filesystem::path& path, const std::string& text) try {
  return decode_manifest(text);
} catch (const std::exception& error) {
  throw std::runtime_error(fmt::format("cannot read {}: {}", path.string(), error.what()));
}

std::string describe_page_error(const std::string& error, const std::string& manifest_path) {
  return fmt::format("{}; remove {} on all hosts to use the previous generation", error,
                     manifest_path);
}

Generation::Generation(const std::filesystem::path& directory,
                       const SnapshotFileName& manifest_name)
    : manifest_path_(directory / format_file_name(manifest_name)),
      manifest_(parse_manifest(manifest_path_, read_manifest_text(directory, manifest_name))) {
  for (const PartDescription& part : manifest_.parts) parts_.emplace_back(directory, part);
}

void Generation::verify_pages() const {
  for (const Part& part : parts_) part.verify_pages();
}

void Generation::keep_parts_open() {
  for (size_t index = 0; index < std::min(parts_.size(), kMaxOpenPartCount); ++index) {
    parts_[index].keep_open();
  }
}

PageMask Generation::read_pages(PageSet pages, std::byte* block) const try {
  PageMask stored_pages = 0;
  for (const Part& part : parts_) stored_pages |= part.read_pages(pages, block);
  return stored_pages;
} catch (const DamagedSnapshot& error) {
  if (!std::filesystem::exists(manifest_path_)) {
    throw DamagedSnapshot(fmt::format(
        "{} was removed while it was being read; repeat the command to read the newest snapshot",
        manifest_path_.string()));
  }
  throw DamagedSnapshot(describe_page_error(error.what(), manifest_path_));
}

}  // namespace tidemark
