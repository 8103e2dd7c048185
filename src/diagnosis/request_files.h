// Requests to a running job, as files. They cross a shared file system, and need no listener.
//
// A client writes ID.request to the subdirectory requests-UID of a job's directory. The node that
// removes that file answers in ID.reply. Both sides use the subdirectory only if it belongs to
// their user and is closed to all others.
#pragma once

#include <condition_variable>
#include <filesystem>
#include <map>
#include <nlohmann/json.hpp>
#include <optional>
#include <thread>

namespace tidemark {

// Each kind has its own extension instead of "request", and its own RequestInbox.
enum class RequestKind : uint8_t { status, drain };

// The client's side of one request. Throws std::exception. The destructor withdraws the request.
class PendingRequest {
 public:
  PendingRequest(const std::filesystem::path& job_directory, const nlohmann::json& request,
                 RequestKind kind = RequestKind::status);
  PendingRequest(const PendingRequest&) = delete;
  ~PendingRequest();

  bool is_accepted() const;
  std::optional<nlohmann::json> read_reply() const;

 private:
  // Without an extension.
  std::filesystem::path path_;
  const char* extension_;
};

// A node's side. Its own thread accesses the files, so a slow file system never stalls the node.
// Thread-safe.
class RequestInbox {
 public:
  using Clock = std::chrono::steady_clock;

  struct Message {
    // Identifies the request.
    std::filesystem::path path;
    nlohmann::json contents;
  };

  explicit RequestInbox(std::vector<std::filesystem::path> job_directories,
                        RequestKind kind = RequestKind::status)
      : job_directories_(std::move(job_directories)), kind_(kind) {}

  // Returns the requests that have been accepted, and starts one search for more. That search
  // accepts only requests that earlier ones have seen for `min_age`.
  std::vector<Message> poll_requests(Clock::duration min_age = {});
  void send_reply(Message reply);

 private:
  void serve_files(const std::stop_token& stop_token);
  std::vector<Message> accept_requests(Clock::duration min_age);

  const std::vector<std::filesystem::path> job_directories_;
  const RequestKind kind_;
  std::mutex mutex_;
  std::condition_variable_any has_work_;
  bool is_search_requested_ = false;
  Clock::duration min_age_{};
  // When each waiting request was first seen. Only the thread uses the map.
  std::map<std::filesystem::path, Clock::time_point> discovery_times_;
  std::vector<Message> requests_;
  std::vector<Message> replies_;
  // Starts on first use.
  std::jthread thread_;
};

}  // namespace tidemark
