// Selects the file of each checkpoint. A commit checkpoint is appended to the previous one as an
// increment (see ImageOptions) while that is smaller, so its cost follows the changed pages.
#pragma once

#include <optional>

#include "channel/worker_channel.h"
#include "restart/image/page_hashes.h"
#include "restart/image/process_image.h"

namespace tidemark {

class ImageFile {
 public:
  // Precedes the suspension of the threads. If `is_extensible`, nothing but the image is written.
  // Throws std::system_error.
  void open_file(const WorkerChannel& channel, AddressRange shared_range, bool is_extensible);

  bool is_open() const { return is_open_; }
  int get_descriptor() const { return file_.get(); }
  const ImageOptions& get_image_options() const { return options_; }
  // Follows a save of `size_bytes`. Returns the size of the checkpoint, with its earlier images.
  uint64_t add_image(uint64_t size_bytes);
  // Follows the transfer of the descriptor to the node.
  void finish_checkpoint();
  // Ends a checkpoint that has not been saved yet. A later one may still extend the file.
  void cancel_checkpoint() { is_open_ = false; }
  // Must follow a failed save.
  void close_file() { *this = {}; }

 private:
  FileDescriptor file_;
  bool is_open_ = false;
  std::optional<PageHashes> hashes_;
  std::optional<WriteMonitor> write_monitor_;
  ImageOptions options_;
  uint64_t first_image_size_bytes_ = 0;
  uint64_t size_bytes_ = 0;
};

}  // namespace tidemark
