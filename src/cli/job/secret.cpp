#include "cli/job/secret.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>
#include <sys/random.h>
#include <sys/stat.h>

#include <cstring>
#include <vector>

#include "cli/job/files.h"

namespace tidemark {
namespace {

constexpr size_t kMaxSecretSize = 4096;

}  // namespace

std::string generate_random_text(size_t size_bytes) {
  std::vector<unsigned char> bytes(size_bytes);
  check_system_call(::getentropy(bytes.data(), bytes.size()), "getentropy");
  return fmt::format("{:02x}", fmt::join(bytes, ""));
}

std::string generate_secret() { return generate_random_text(32); }

std::string take_secret_from_environment() {
  char* value = std::getenv("TIDEMARK_SECRET");
  if (value == nullptr) return {};
  std::string secret = value;
  // /proc/PID/environ shows the original bytes even after unsetenv().
  ::explicit_bzero(value, secret.size());
  ::unsetenv("TIDEMARK_SECRET");
  return secret;
}

std::string read_secret_file(const std::filesystem::path& path) {
  const std::string description = "secret file " + path.string();
  const FileDescriptor file(
      check_system_call(::open(path.c_str(), O_RDONLY | O_CLOEXEC), description));
  struct stat status {};
  check_system_call(::fstat(file.get(), &status), description);
  if ((status.st_mode & (S_IRWXG | S_IRWXO)) != 0) {
    throw std::runtime_error(
        fmt::format("{} has mode {:04o}, which gives other users access; run chmod 600 on it",
                    description, status.st_mode & ALLPERMS));
  }
  std::string secret(kMaxSecretSize + 1, '\0');
  // A pipe, as from process substitution, delivers the secret in several parts.
  size_t size = 0;
  while (const ssize_t part_size = check_system_call(
             TEMP_FAILURE_RETRY(::read(file.get(), secret.data() + size, secret.size() - size)),
             description)) {
    size += part_size;
  }
  secret.resize(size);
  if (secret.size() > kMaxSecretSize) {
    throw std::runtime_error(fmt::format("{} exceeds {} bytes", description, kMaxSecretSize));
  }
  secret.resize(secret.find_last_not_of(" \t\r\n") + 1);
  if (secret.empty()) throw std::runtime_error(description + " is empty");
  return secret;
}

std::string read_default_secret_file(bool has_several_hosts) {
  const std::filesystem::path path = get_home_directory() / ".tidemark-secret";
  if (!std::filesystem::exists(path) &&
      publish_file(path, generate_secret() + "\n", {.can_replace = false, .is_durable = true}) &&
      has_several_hosts) {
    spdlog::warn(
        "created {}; hosts that do not share this home directory need a copy of it, or "
        "TIDEMARK_SECRET, to join the job",
        path.string());
  }
  return read_secret_file(path);
}

}  // namespace tidemark
