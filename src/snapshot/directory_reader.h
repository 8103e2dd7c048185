#pragma once

#include "snapshot/peer_messages.h"

namespace tidemark {

// Answers requests for this node's files of the `--resume` directory. One thread calls it. It
// blocks, and throws std::exception at errors other than damage.
class DirectoryReader {
 public:
  explicit DirectoryReader(std::filesystem::path directory) : directory_(std::move(directory)) {}

  ManifestList answer_request(const ManifestQuery& query) const;
  PartList answer_request(const PartQuery& query) const;
  FileList answer_request(const FileQuery& query) const;
  ImageReply answer_request(const ImageRequest& request);

 private:
  std::filesystem::path directory_;
  // By file name.
  std::map<std::string, Part> open_parts_;
};

}  // namespace tidemark
