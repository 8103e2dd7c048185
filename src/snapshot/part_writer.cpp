#include "snapshot/part_writer.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "common/files.h"
#include "snapshot/directory.h"

namespace tidemark {

PartDescription write_part_file(const std::filesystem::path& directory, uint64_t barrier_count,
                                FrozenPages& pages) {
  PartDescription part{format_file_name(generate_file_name(barrier_count, SnapshotFileKind::part))};
  const std::filesystem::path path = directory / part.file_name;
  try {
    const File file(path, O_WRONLY | O_CREAT | O_EXCL);
    std::vector<PartIndexEntry> index;
    while (const std::optional<FrozenPages::BlockCopy> copy = pages.take_copy()) {
      if (copy->contents.empty()) continue;
      index.push_back({to_index(copy->pages.block), copy->pages.pages,
                       compute_snapshot_checksum(copy->contents.get_view())});
      file.append_bytes(copy->contents.get_view());
    }
    const std::span<const std::byte> index_bytes = std::as_bytes(std::span(index));
    file.append_bytes(index_bytes);
    spdlog::debug("synchronizing {}", part.file_name);
    file.sync_to_disk();
    sync_directory(directory);
    part.size_bytes = file.get_size();
    part.entry_count = index.size();
    part.index_checksum = compute_snapshot_checksum(index_bytes);
    spdlog::debug("wrote {} with {} bytes", part.file_name, part.size_bytes);
    return part;
  } catch (const std::exception& error) {
    pages.cancel_copying(error.what());
    ::unlink(path.c_str());
    throw;
  }
}

}  // namespace tidemark
