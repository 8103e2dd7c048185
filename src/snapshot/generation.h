#pragma once

#include "snapshot/part.h"

namespace tidemark {

inline constexpr uint64_t kMaxManifestSize = uint64_t{64} << 20;

// These two throw DamagedSnapshot unless the text matches the checksum in the name, and another
// std::exception for a later version. `path` is for the message.
std::string read_manifest_text(const std::filesystem::path& directory,
                               const SnapshotFileName& name);
Manifest parse_manifest(const std::filesystem::path& path, const std::string& text);

// Adds the remedy to the error of a page of the generation `manifest_path`.
std::string describe_page_error(const std::string& error, const std::string& manifest_path);

// Reads a snapshot whose files are all in one directory. Thread-safe. Throws DamagedSnapshot or
// another std::exception.
class Generation {
 public:
  // Verifies the manifest and the size and index of every part. Pages are verified when read.
  Generation(const std::filesystem::path& directory, const SnapshotFileName& manifest_name);

  void verify_pages() const;
  // Protects the reads from a running job's removal of this generation, for as many parts as the
  // usual limit on open files allows.
  void keep_parts_open();

  const Manifest& get_manifest() const { return manifest_; }
  const std::filesystem::path& get_manifest_path() const { return manifest_path_; }

  // Copies those of `pages` that are stored to their offsets in `block`, and returns them. The
  // other pages of the snapshot are zero.
  PageMask read_pages(PageSet pages, std::byte* block) const;

 private:
  std::filesystem::path manifest_path_;
  Manifest manifest_;
  std::vector<Part> parts_;
};

}  // namespace tidemark
