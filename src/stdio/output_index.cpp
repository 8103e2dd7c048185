#include "stdio/output_index.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <sstream>

#include "common/files.h"

namespace tidemark {
namespace {

std::string read_index_text(const std::filesystem::path& path) {
  // On NFS, a read fails with ESTALE if the index's node replaces it meanwhile.
  constexpr unsigned kMaxAttemptCount = 20;
  for (unsigned attempt_count = 1;; ++attempt_count) {
    const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
    std::string text;
    std::array<char, 4096> buffer;
    ssize_t size = -1;
    while (file.get() >= 0 && (size = ::read(file.get(), buffer.data(), buffer.size())) > 0) {
      text.append(buffer.data(), size);
    }
    if (size == 0) return text;
    if (attempt_count == kMaxAttemptCount) check_system_call(-1, path.string());
  }
}

StoredStream parse_entry(const std::string& line, const std::filesystem::path& path) {
  StoredStream entry;
  StreamId& stream = entry.writer.stream;
  uint32_t rank_index = 0;
  std::istringstream words(line);
  words >> rank_index >> stream.first_incarnation >> stream.target >> entry.writer.incarnation >>
      entry.writer.is_numbered >> entry.size_bytes >> entry.is_finished;
  if (!words || (stream.target != STDOUT_FILENO && stream.target != STDERR_FILENO))
    throw std::runtime_error(fmt::format("{} has the invalid line '{}'", path.string(), line));
  stream.rank = Rank{rank_index};
  // These two are optional.
  words >> entry.is_stopped >> entry.resumed_size_bytes;
  return entry;
}

}  // namespace

std::string StreamWriter::get_file_name() const {
  std::string infix;
  if (!is_numbered) {
    infix = fmt::format(".background-{}", incarnation);
  } else if (stream.first_incarnation != 0) {
    infix = fmt::format(".restart-{}", stream.first_incarnation);
  }
  return fmt::format("rank-{}{}.{}", to_index(stream.rank), infix,
                     stream.target == STDOUT_FILENO ? "out" : "err");
}

void publish_index(const std::filesystem::path& directory, const std::string& name,
                   const std::vector<StoredStream>& streams, bool is_durable) {
  std::string text;
  for (const auto& [writer, size_bytes, is_finished, is_stopped, resumed_size_bytes] : streams) {
    const StreamId& stream = writer.stream;
    text +=
        fmt::format("{} {} {} {} {:d} {} {:d} {:d} {}\n", to_index(stream.rank),
                    stream.first_incarnation, stream.target, writer.incarnation, writer.is_numbered,
                    size_bytes, is_finished, is_stopped, resumed_size_bytes);
  }
  const std::filesystem::path index_directory = directory / kIndexDirectoryName;
  publish_file(index_directory / name, text,
               {.is_durable = is_durable, .temporary_path = index_directory / ("." + name)});
}

std::vector<StoredStream> read_indexes(const std::filesystem::path& directory) {
  const std::filesystem::path index_directory = directory / kIndexDirectoryName;
  revalidate_directory(directory);
  if (!std::filesystem::exists(index_directory)) return {};
  revalidate_directory(index_directory);
  std::vector<StoredStream> streams;
  for (const auto& file : std::filesystem::directory_iterator(index_directory)) {
    if (file.path().filename().string().starts_with('.')) continue;
    std::istringstream lines(read_index_text(file.path()));
    for (std::string line; std::getline(lines, line);) {
      streams.push_back(parse_entry(line, file.path()));
    }
  }
  std::ranges::sort(streams, {}, &StoredStream::writer);
  return streams;
}

}  // namespace tidemark
