#pragma once

#include <array>
#include <optional>

#include "restart/paths/path_classifier.h"

namespace tidemark {

// The paths that a program uses before tdm_init_worker, when no PathClassifier exists yet. For a
// process with one thread. Its storage is zero until it is used.
class SetupPaths {
 public:
  // Precedes each system call. It makes none itself. Async-signal-safe.
  void record_call(long number, const SystemCallArguments& arguments);
  // The program has made calls that were not recorded.
  void record_gap() { has_gap_ = true; }
  // Returns the result of PathClassifier::check_path() for the first path that is in no class.
  std::optional<FixedMessage> check_paths(const PathClassifier& classifier) const;

 private:
  // Each entry has a PathAccess, PathArgument::follows_link, the path and a NUL.
  std::array<char, size_t{256} << 10> entries_{};
  size_t size_ = 0;
  bool has_gap_ = false;
};

}  // namespace tidemark
