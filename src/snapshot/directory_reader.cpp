#include "snapshot/directory_reader.h"

#include "protocol/types/page_image.h"
#include "snapshot/directory.h"
#include "snapshot/undo_directory.h"

namespace tidemark {

ManifestList DirectoryReader::answer_request(const ManifestQuery& query) const {
  ManifestList list;
  for (const SnapshotFileName& name : list_manifests(directory_)) {
    const std::string file_name = format_file_name(name);
    if (query.known_names.contains(file_name)) continue;
    try {
      list.texts.emplace(file_name, read_manifest_text(directory_, name));
    } catch (const DamagedSnapshot& error) {
      list.damage[file_name] = error.what();
    }
  }
  return list;
}

PartList DirectoryReader::answer_request(const PartQuery& query) const {
  PartList list;
  for (const PartDescription& part : query.parts) {
    if (!has_part(directory_, part)) continue;
    try {
      const Part stored_part(directory_, part);
      stored_part.verify_pages();
      list.blocks.emplace(part.file_name, stored_part.list_blocks());
    } catch (const DamagedSnapshot& error) {
      list.damage[part.file_name] = error.what();
    }
  }
  return list;
}

FileList DirectoryReader::answer_request(const FileQuery& /*query*/) const {
  struct stat status {};
  if (::stat(directory_.c_str(), &status) != 0 && errno != ENOENT)
    check_system_call(-1, directory_);
  FileList list{fmt::format("{} {} {}", read_boot_id(), status.st_dev, status.st_ino)};
  for (const SnapshotFileName& name : list_files(directory_))
    list.file_names.insert(format_file_name(name));
  return list;
}

ImageReply DirectoryReader::answer_request(const ImageRequest& request) try {
  const Part& part =
      open_parts_.try_emplace(request.part.file_name, directory_, request.part).first->second;
  ImageReply reply;
  std::vector<std::byte> block(kBlockSize);
  for (const PageSet pages : request.pages) {
    const PageMask stored_pages = part.read_pages(pages, block.data());
    if (stored_pages != 0)
      reply.images.push_back(encode_image({pages.block, stored_pages}, block.data()));
  }
  return reply;
} catch (const DamagedSnapshot& error) {
  return {{}, error.what()};
}

}  // namespace tidemark
