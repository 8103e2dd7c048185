#include "cli/commands/output_command.h"

#include <fmt/format.h>
#include <poll.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <list>

#include "common/files.h"
#include "stdio/output_forwarder.h"
#include "stdio/output_reader.h"

namespace tidemark {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr int kPollIntervalMs = 200;
// A rank that prints much delays the others by this many bytes.
constexpr uint64_t kMaxTurnSizeBytes = uint64_t{16} << 20;
// A nonstop reader records its offsets this often.
constexpr auto kRecordInterval = 1s;
// A read error that lasts this long is not one of a network file system's caches.
constexpr auto kReadErrorTimeout = 60s;
constexpr std::string_view kOffsetsFileName = "printed";

class WriteError : public std::system_error {
 public:
  explicit WriteError(int error)
      : std::system_error(error, std::generic_category(), "writing the job's output") {}
};

void print_text(int target, std::string_view text) {
  if (const int error = write_output(target, text); error != 0) throw WriteError(error);
}

void check_delayed_write_errors() {
  if (const int error = find_delayed_write_error(); error != 0) throw WriteError(error);
}

// Returns the directories of the jobs, with the latest last.
std::vector<std::filesystem::path> list_job_directories(const std::string& run_directory) {
  revalidate_directory(run_directory);
  std::vector<std::pair<std::filesystem::file_time_type, std::filesystem::path>> jobs;
  for (const auto& entry : std::filesystem::directory_iterator(run_directory)) {
    if (!entry.path().filename().string().starts_with(kOutputDirectoryPrefix)) continue;
    std::error_code error;
    const auto time = std::filesystem::last_write_time(entry.path() / kIndexDirectoryName, error);
    if (!error) jobs.emplace_back(time, entry.path());
  }
  // A paused node of an earlier job may have written last.
  std::error_code ignored_error;
  const std::filesystem::path latest_name = std::filesystem::read_symlink(
      std::filesystem::path(run_directory) / kOutputLinkName, ignored_error);
  std::ranges::sort(jobs, {}, [&](const auto& job) {
    return std::pair(job.second.filename() == latest_name, job.first);
  });
  std::vector<std::filesystem::path> directories;
  directories.reserve(jobs.size());
  for (auto& [time, path] : jobs) directories.push_back(std::move(path));
  return directories;
}

// Prints one job's output from the offsets that an earlier follower has recorded.
class JobFollower {
 public:
  // `previous_directory` is that of the preceding job, or empty.
  JobFollower(const std::filesystem::path& directory,
              const std::filesystem::path& previous_directory)
      : directory_(directory),
        offsets_(read_offsets(directory)),
        reader_(directory, offsets_, ::isatty(STDOUT_FILENO) != 0, /*is_sole_writer=*/false,
                print_text) {
    if (previous_directory.empty()) return;
    try {
      reader_.omit_shown_text(previous_directory, read_offsets(previous_directory));
    } catch (const std::exception&) {
      // The follower of that job reports the error. At most the start of a line is repeated.
      return;
    }
  }

  const std::filesystem::path& get_directory() const { return directory_; }

  bool print_new_text() {
    const bool has_read = reader_.read_new_text(kMaxTurnSizeBytes);
    if (!has_read || Clock::now() >= record_time_) record_offsets();
    return has_read;
  }

  void finish_output() {
    reader_.finish_streams();
    record_offsets();
  }

 private:
  static OutputReader::Offsets read_offsets(const std::filesystem::path& directory) {
    OutputReader::Offsets offsets;
    std::ifstream file(directory / kOffsetsFileName);
    std::string name;
    for (uint64_t offset = 0; file >> name >> offset;) offsets[name] = offset;
    return offsets;
  }

  void record_offsets() {
    OutputReader::Offsets offsets = reader_.get_offsets();
    if (offsets == offsets_) return;
    // A crash of this machine must not lose text that the record calls printed.
    if (const int error = sync_output(); error != 0) throw WriteError(error);
    std::string text;
    for (const auto& [name, offset] : offsets) text += fmt::format("{} {}\n", name, offset);
    publish_file(directory_ / kOffsetsFileName, text);
    offsets_ = std::move(offsets);
    record_time_ = Clock::now() + kRecordInterval;
  }

  const std::filesystem::path directory_;
  OutputReader::Offsets offsets_;
  OutputReader reader_;
  Clock::time_point record_time_ = Clock::now() + kRecordInterval;
};

// Waits up to `timeout_ms` for the end of the standard input, whose bytes it discards.
bool wait_for_input_end(int timeout_ms) {
  pollfd input{STDIN_FILENO, POLLIN, 0};
  std::array<char, 4096> buffer;
  return ::poll(&input, 1, timeout_ms) > 0 &&
         ::read(STDIN_FILENO, buffer.data(), buffer.size()) <= 0;
}

// Only the latest job is followed. The rest of each earlier one is printed before it, or else once
// its errors have ended.
class DirectoryFollower {
 public:
  explicit DirectoryFollower(std::string run_directory)
      : run_directory_(std::move(run_directory)) {}

  // Returns whether it has read anything.
  bool print_new_text() {
    update_jobs();
    const bool has_read = latest_job_ && latest_job_->print_new_text();
    if (!has_read) finish_earlier_jobs();
    return has_read;
  }

  void finish_output() {
    update_jobs();
    retire_latest_job();
    finish_earlier_jobs();
  }

 private:
  void retire_latest_job() {
    if (latest_job_) earlier_jobs_.push_back(std::move(latest_job_));
  }

  void update_jobs() {
    const std::vector<std::filesystem::path> directories = list_job_directories(run_directory_);
    if (directories.empty() || (latest_job_ && latest_job_->get_directory() == directories.back()))
      return;
    retire_latest_job();
    std::filesystem::path previous_directory;
    for (const std::filesystem::path& directory : directories) {
      // The next job may need the offsets that this records.
      retire_latest_job();
      try_finish_earlier_jobs();
      const auto job = std::ranges::find(earlier_jobs_, directory, &JobFollower::get_directory);
      if (job == earlier_jobs_.end()) {
        latest_job_ = std::make_unique<JobFollower>(directory, previous_directory);
      } else if (directory == directories.back()) {
        latest_job_ = std::move(*job);
        earlier_jobs_.erase(job);
      }
      previous_directory = directory;
    }
  }

  // Keeps the jobs that have an error, and returns the last error.
  std::exception_ptr try_finish_earlier_jobs() {
    std::exception_ptr error;
    std::erase_if(earlier_jobs_, [&](const std::unique_ptr<JobFollower>& job) {
      try {
        job->finish_output();
        return true;
      } catch (const WriteError&) {
        throw;
      } catch (const std::exception&) {
        std::error_code lookup_error;
        if (!std::filesystem::exists(job->get_directory(), lookup_error) && !lookup_error)
          return true;
        error = std::current_exception();
        return false;
      }
    });
    return error;
  }

  void finish_earlier_jobs() {
    if (const std::exception_ptr error = try_finish_earlier_jobs()) std::rethrow_exception(error);
  }

  const std::string run_directory_;
  std::unique_ptr<JobFollower> latest_job_;
  std::list<std::unique_ptr<JobFollower>> earlier_jobs_;
};

void follow_output(const std::string& run_directory) {
  DirectoryFollower follower(run_directory);
  Clock::time_point success_time = Clock::now();
  for (bool has_read = false; !wait_for_input_end(has_read ? 0 : kPollIntervalMs);) {
    try {
      has_read = false;
      has_read = follower.print_new_text();
      success_time = Clock::now();
    } catch (const WriteError&) {
      throw;
    } catch (const std::exception& error) {
      if (Clock::now() < success_time + kReadErrorTimeout) continue;
      spdlog::warn("{}", error.what());
      success_time = Clock::now();
    }
  }
  follower.finish_output();
}

}  // namespace

int print_output(const OutputOptions& options) {
  if (options.is_following) {
    follow_output(options.run_directory);
  } else {
    const std::vector<std::filesystem::path> jobs = list_job_directories(options.run_directory);
    if (jobs.empty()) {
      throw std::runtime_error(fmt::format(
          "--run-directory {} has no output of a job of `tidemark node`", options.run_directory));
    }
    OutputReader(jobs.back(), {}, /*is_interactive=*/false, is_sole_output_writer(), print_text)
        .finish_streams();
  }
  check_delayed_write_errors();
  return 0;
}

}  // namespace tidemark
