// `tidemark status` and `tidemark snapshot`. The functions return the process's exit status.
#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

namespace tidemark {

inline constexpr std::chrono::milliseconds kReplyPollInterval{20};

struct RequestOptions {
  // If empty, the user's jobs on this host are found through their temporary directories.
  std::string run_directory;
  // A job has this long to accept the request.
  int64_t timeout_ms = 5000;
  // 0 means that the number is unknown.
  uint32_t barriers_per_step = 0;
  bool is_watching = false;
  bool is_json = false;
  // The job ends at the snapshot.
  bool is_stopping = false;
};

std::vector<std::filesystem::path> find_job_directories(const RequestOptions& options);
// The errors of a command that finds no job, or several.
std::string describe_missing_job(const RequestOptions& options);
std::string describe_ambiguous_job(size_t job_count);

int print_status(const RequestOptions& options);

// Returns when the snapshot is complete or has failed.
int request_snapshot(const RequestOptions& options);

}  // namespace tidemark
