#include "snapshot/process_images.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <sys/stat.h>

#include <algorithm>

#include "common/checksum.h"
#include "common/files.h"
#include "common/serialization.h"
#include "snapshot/directory.h"

namespace tidemark {
namespace {

constexpr uint64_t kChunkSizeBytes = uint64_t{1} << 20;

// Passes the first `size_bytes` of `source` to `handle_chunk`, and returns their checksum.
template <class Handler>
uint64_t read_chunks(const File& source, uint64_t size_bytes, Handler handle_chunk) {
  std::vector<std::byte> buffer(kChunkSizeBytes);
  uint64_t checksum = 0;
  for (uint64_t offset = 0; offset < size_bytes; offset += kChunkSizeBytes) {
    const std::span chunk = std::span(buffer).first(std::min(kChunkSizeBytes, size_bytes - offset));
    source.read_bytes(offset, chunk);
    checksum = compute_checksum(chunk.data(), chunk.size(), checksum);
    handle_chunk(chunk);
  }
  return checksum;
}

}  // namespace

void ImageSet::merge_images(const ImageSet& other) {
  if (other.is_empty()) return;
  if (is_empty()) {
    *this = other;
    return;
  }
  images.insert(images.end(), other.images.begin(), other.images.end());
  std::ranges::copy(other.state_files, std::back_inserter(state_files));
  std::ranges::copy(other.common_inputs, std::back_inserter(common_inputs));
  path_uses.insert(other.path_uses.begin(), other.path_uses.end());
  std::ranges::copy(other.new_regions, std::back_inserter(new_regions));
  merge_result(unverified_result, other.unverified_result);
  if (missing_reason.empty()) missing_reason = other.missing_reason;
  if (missing_reason.empty() && build_id != other.build_id)
    missing_reason = "the nodes run different builds of Tidemark";
}

std::vector<ImageFileDescription> ImageSet::list_files() const {
  std::vector<ImageFileDescription> files = state_files;
  for (const RankImage& image : images) {
    for (const ImageFileDescription* file : {&image.checkpoint, &image.log}) {
      if (file->size_bytes != 0) files.push_back(*file);
    }
  }
  return files;
}

std::vector<std::string> ImageSet::list_file_names() const {
  std::vector<std::string> names;
  for (const ImageFileDescription& file : list_files()) names.push_back(file.file_name);
  return names;
}

std::string encode_image_set(const ImageSet& set) {
  const Bytes bytes = encode_value(set);
  const std::span values(reinterpret_cast<const uint8_t*>(bytes.data()), bytes.size());
  return fmt::format("{:02x}", fmt::join(values, ""));
}

ImageSet decode_image_set(const std::string& text) {
  std::vector<std::byte> bytes;
  for (size_t index = 0; index < text.size(); index += 2) {
    bytes.push_back(static_cast<std::byte>(std::stoul(text.substr(index, 2), nullptr, 16)));
  }
  std::optional<ImageSet> set = decode_value<ImageSet>(Bytes::copy_from(bytes));
  if (!set) throw std::runtime_error("the manifest's image_set cannot be decoded");
  return std::move(*set);
}

ImageFileDescription write_image_file(const std::filesystem::path& directory,
                                      uint64_t barrier_count, const FileDescriptor& source,
                                      uint64_t size_bytes) {
  if (size_bytes == 0) return {};
  const std::string name =
      format_file_name(generate_file_name(barrier_count, SnapshotFileKind::image));
  try {
    const File file(directory / name, O_WRONLY | O_CREAT | O_EXCL);
    const uint64_t checksum = read_chunks(File(source, "a checkpoint"), size_bytes,
                                          std::bind_front(&File::append_bytes, &file));
    file.sync_to_disk();
    sync_directory(directory);
    return {name, size_bytes, checksum};
  } catch (const std::exception&) {
    ::unlink((directory / name).c_str());
    throw;
  }
}

FileDescriptor open_image_file(const std::filesystem::path& directory,
                               const ImageFileDescription& description) {
  if (description.size_bytes == 0)
    return FileDescriptor(
        check_system_call(::open("/dev/null", O_RDONLY | O_CLOEXEC), "/dev/null"));
  const std::filesystem::path path = directory / description.file_name;
  FileDescriptor descriptor = open_trusted_file(path);
  const File file(descriptor, path);
  if (read_chunks(file, description.size_bytes, [](auto) {}) != description.checksum ||
      file.get_size() != description.size_bytes) {
    throw DamagedSnapshot(path.string() + " does not match the checksum in its manifest");
  }
  return descriptor;
}

FileDescriptor open_trusted_file(const std::filesystem::path& path) {
  FileDescriptor file(::open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  if (file.get() < 0 && errno == ENOENT) throw DamagedSnapshot(path.string() + " is missing");
  struct stat status {};
  check_system_call(::fstat(check_system_call(file.get(), path), &status), path);
  if (status.st_uid == ::geteuid() && (status.st_mode & (S_IWGRP | S_IWOTH)) == 0) return file;
  throw std::runtime_error(fmt::format(
      "{} has owner {} and mode {:04o}, so another user than {} may have written it; processes "
      "continue only from files that no other user can change",
      path.string(), status.st_uid, status.st_mode & ALLPERMS, ::geteuid()));
}

}  // namespace tidemark
