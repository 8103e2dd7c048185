#pragma once

#include <sys/stat.h>
#include <sys/uio.h>

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "restart/descriptors/descriptor_table.h"

namespace tidemark {

// The contents of an output on a host's own disk, in the rank's memory. Checkpoints have it, and a
// replay on another host repeats the later writes in it, so the file survives its host. Use it
// under run_with_path_lock(). All copies together have a limit, beyond which a copy becomes
// invalid.
class OutputCopy {
 public:
  // It is invalid until read_file() or reset_contents().
  OutputCopy() = default;
  OutputCopy(const OutputCopy&) = delete;
  OutputCopy& operator=(const OutputCopy&) = delete;
  ~OutputCopy() { invalidate_contents(); }

  bool is_valid() const { return is_valid_; }
  int64_t get_size() const { return std::ssize(bytes_); }
  const std::vector<std::byte>& get_bytes() const { return bytes_; }
  // That of the file at the last read_file().
  FileIdentity get_file_identity() const { return identity_; }

  // Reads the file on this host, unless it is unchanged since the last call.
  void read_file(const std::string& path);
  // Creates the file with its directories, durably. Returns false if that fails, or if this host
  // has another file at `path`.
  [[nodiscard]] bool create_file(const std::string& path) const;

  // These repeat the calls of a replay.
  void reset_contents(mode_t permissions);
  void resize_contents(int64_t size);
  void write_contents(std::span<const iovec> segments, size_t size, int64_t offset);
  void set_permissions(mode_t permissions) { permissions_ = permissions & ALLPERMS; }
  // `time` is like an element of the argument of utimensat().
  void set_modification_time(timespec time);
  void invalidate_contents();

 private:
  bool is_valid_ = false;
  std::vector<std::byte> bytes_;
  mode_t permissions_ = 0;
  // After a replayed write, the file gets the time of its creation from this copy.
  timespec modification_time_{.tv_nsec = UTIME_NOW};
  FileIdentity identity_;
  // It is 0 if a later change could leave the file's change time as it was.
  int64_t change_time_ns_ = 0;
};

}  // namespace tidemark
