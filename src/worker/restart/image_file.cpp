#include "worker/restart/image_file.h"

#include <sys/resource.h>

#include "channel/unnamed_file.h"

namespace tidemark {
namespace {

// The increments take the place of an input log, which may be larger. Half of the image is
// allowed in any case, so that its rewriting costs at most twice the changes.
constexpr uint64_t kMaxIncrementsSizeBytes = uint64_t{512} << 20;

// Increments must not exhaust a limit within which two images fit.
bool has_size_limit(const WorkerChannel& channel) {
  rlimit limit{};
  check_system_call(::getrlimit(RLIMIT_FSIZE, &limit), "getrlimit");
  return limit.rlim_cur != RLIM_INFINITY ||
         is_memory_file_system(channel.get_settings().restart.directory);
}

}  // namespace

void ImageFile::open_file(const WorkerChannel& channel, AddressRange shared_range,
                          bool is_extensible) {
  is_extensible = is_extensible && !has_size_limit(channel);
  if (!is_extensible || (hashes_ && hashes_->is_full())) close_file();
  // The previous change predicts this one.
  options_.is_increment =
      size_bytes_ != 0 &&
      size_bytes_ - first_image_size_bytes_ +
              2 * hashes_->get_changed_page_count() * kImagePageSize <=
          std::clamp(kMaxIncrementsSizeBytes, first_image_size_bytes_ / 2, first_image_size_bytes_);
  if (!options_.is_increment) file_ = channel.create_checkpoint_file();
  is_open_ = true;
  if (options_.is_increment) return;
  size_bytes_ = first_image_size_bytes_ = 0;
  if (!is_extensible) return;
  if (!hashes_) {
    hashes_.emplace(measure_image(shared_range) / kPageSize * 3 / 2 + 1);
    write_monitor_.emplace();
  }
  options_.write_monitor = &*write_monitor_;
  options_.hashes = &*hashes_;
}

uint64_t ImageFile::add_image(uint64_t size_bytes) {
  if (!options_.is_increment) first_image_size_bytes_ = size_bytes;
  return size_bytes_ += size_bytes;
}

void ImageFile::finish_checkpoint() {
  if (!hashes_) close_file();
}

}  // namespace tidemark
