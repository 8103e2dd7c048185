#include "diagnosis/request_files.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <csignal>
#include <fstream>
#include <random>

#include "common/files.h"
#include "common/posix.h"

namespace tidemark {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

constexpr size_t kMaxRequestsPerSearch = 16;

fs::path get_request_directory(const fs::path& job_directory) {
  return job_directory / fmt::format("requests-{}", ::geteuid());
}

const char* get_extension(RequestKind kind) {
  return kind == RequestKind::drain ? ".drain" : ".request";
}

fs::path set_extension(fs::path path, const char* extension) {
  return path.replace_extension(extension);
}

// Access through the descriptor stays safe if another user renames the directory.
class PrivateDirectory {
 public:
  explicit PrivateDirectory(const fs::path& path)
      : descriptor_(::open(path.c_str(), O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC)) {}

  bool is_private() const {
    struct stat status {};
    return descriptor_.get() >= 0 && ::fstat(descriptor_.get(), &status) == 0 &&
           status.st_uid == ::geteuid() && (status.st_mode & (S_IRWXG | S_IRWXO)) == 0;
  }
  fs::path get_path() const { return fmt::format("/proc/self/fd/{}", descriptor_.get()); }

 private:
  FileDescriptor descriptor_;
};

void write_message(const fs::path& path, const json& contents) {
  const PrivateDirectory directory(path.parent_path());
  if (!directory.is_private()) {
    throw std::runtime_error(fmt::format("{} is not a directory of user {} with mode 0700",
                                         path.parent_path().string(), ::geteuid()));
  }
  publish_file(directory.get_path() / path.filename(),
               contents.dump(-1, ' ', false, json::error_handler_t::replace));
}

json read_message(const fs::path& path) {
  return json::parse(std::ifstream(path), nullptr, /*allow_exceptions=*/false);
}

}  // namespace

PendingRequest::PendingRequest(const fs::path& job_directory, const json& request, RequestKind kind)
    : extension_(get_extension(kind)) {
  const fs::path directory = get_request_directory(job_directory);
  if (::mkdir(directory.c_str(), 0700) != 0 && errno != EEXIST) {
    check_system_call(-1, "creating " + directory.string());
  }
  std::random_device device;
  path_ = directory / fmt::format("{:08x}{:08x}", device(), device());
  write_message(set_extension(path_, extension_), request);
}

PendingRequest::~PendingRequest() {
  for (const char* extension : {extension_, "reply"}) {
    ::unlink(set_extension(path_, extension).c_str());
  }
}

bool PendingRequest::is_accepted() const {
  // Opening the directory makes an NFS client revalidate its cached entries.
  const PrivateDirectory directory(path_.parent_path());
  return !fs::exists(set_extension(path_, extension_));
}

std::optional<json> PendingRequest::read_reply() const {
  const PrivateDirectory directory(path_.parent_path());
  if (!directory.is_private()) return std::nullopt;
  json reply = read_message(directory.get_path() / set_extension(path_.filename(), "reply"));
  if (reply.is_discarded()) return std::nullopt;
  return reply;
}

std::vector<RequestInbox::Message> RequestInbox::accept_requests(Clock::duration min_age) {
  const Clock::time_point now = Clock::now();
  auto previous_times = std::exchange(discovery_times_, {});
  std::vector<Message> requests;
  for (const fs::path& job_directory : job_directories_) {
    const fs::path path = get_request_directory(job_directory);
    const PrivateDirectory directory(path);
    if (!directory.is_private()) continue;
    for (const fs::directory_entry& entry : fs::directory_iterator(directory.get_path())) {
      if (requests.size() >= kMaxRequestsPerSearch) return requests;
      if (entry.path().extension() != get_extension(kind_)) continue;
      const fs::path request_path = path / entry.path().stem();
      const auto discovery_time = previous_times.try_emplace(request_path, now).first->second;
      if (now - discovery_time < min_age) {
        discovery_times_[request_path] = discovery_time;
        continue;
      }
      json contents = read_message(entry.path());
      std::error_code ignored_error;
      if (fs::remove(entry.path(), ignored_error) && contents.is_object()) {
        requests.push_back({request_path, std::move(contents)});
      }
    }
  }
  return requests;
}

std::vector<RequestInbox::Message> RequestInbox::poll_requests(Clock::duration min_age) {
  const std::scoped_lock lock(mutex_);
  if (!thread_.joinable()) {
    thread_ = std::jthread([this](const std::stop_token& stop_token) { serve_files(stop_token); });
  }
  is_search_requested_ = true;
  min_age_ = min_age;
  has_work_.notify_one();
  return std::exchange(requests_, {});
}

void RequestInbox::send_reply(Message reply) {
  const std::scoped_lock lock(mutex_);
  replies_.push_back(std::move(reply));
  has_work_.notify_one();
}

void RequestInbox::serve_files(const std::stop_token& stop_token) {
  sigset_t signals;
  ::sigfillset(&signals);
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  std::unique_lock lock(mutex_);
  while (has_work_.wait(lock, stop_token,
                        [this] { return is_search_requested_ || !replies_.empty(); })) {
    const std::vector<Message> replies = std::exchange(replies_, {});
    const bool is_searching = std::exchange(is_search_requested_, false);
    const Clock::duration min_age = min_age_;
    lock.unlock();
    std::vector<Message> requests;
    try {
      for (const Message& reply : replies) {
        write_message(set_extension(reply.path, "reply"), reply.contents);
      }
      if (is_searching) requests = accept_requests(min_age);
    } catch (const std::exception& error) {
      spdlog::debug("serving requests: {}", error.what());
    }
    lock.lock();
    requests_.insert(requests_.end(), requests.begin(), requests.end());
  }
}

}  // namespace tidemark
