#include "stdio/output_reader.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>

#include "common/posix.h"

namespace tidemark {
namespace {

constexpr uint64_t kMaxPieceSize = uint64_t{256} << 10;

}  // namespace

OutputReader::OutputReader(std::filesystem::path directory, Offsets start_offsets,
                           bool is_interactive, bool is_sole_writer, TextHandler on_text)
    : directory_(std::move(directory)),
      start_offsets_(std::move(start_offsets)),
      on_text_(std::move(on_text)),
      mergers_{{STDOUT_FILENO, StreamMerger(is_interactive, is_sole_writer)},
               {STDERR_FILENO, StreamMerger(is_interactive)}} {}

void OutputReader::omit_shown_text(const std::filesystem::path& directory, const Offsets& offsets) {
  for (const StoredStream& entry : read_indexes(directory)) {
    const auto offset = offsets.find(entry.writer.get_file_name());
    if (!entry.is_stopped || offset == offsets.end() || offset->second < entry.size_bytes) continue;
    const StreamId& stream = entry.writer.stream;
    shown_sizes_[{stream.rank, stream.target}] = offset->second - entry.size_bytes;
  }
}

void OutputReader::update_files() {
  for (const auto& [writer, size_bytes, is_finished, is_stopped, resumed_size_bytes] :
       read_indexes(directory_)) {
    StreamWriter key = writer;
    if (key.is_numbered) key.incarnation = 0;
    const auto [entry, is_new] = files_.try_emplace(key, File{writer, files_.size()});
    File& file = entry->second;
    if (const auto offset = start_offsets_.find(writer.get_file_name());
        is_new && offset != start_offsets_.end()) {
      file.read_offset = file.start_offset = offset->second;
    }
    const StreamId& stream = writer.stream;
    if (file.read_offset == 0) {
      file.read_offset = file.start_offset =
          std::min(shown_sizes_[{stream.rank, stream.target}], resumed_size_bytes);
    }
    if (writer.incarnation > file.writer.incarnation) {
      // A successor overwrites what a wrapper has printed after the failure, such as "Killed". The
      // merger recognizes that by a repetition that begins before its tail.
      file.read_offset -=
          std::min(file.read_offset - file.start_offset, 3 * StreamMerger::kTailSize);
      file.writer = writer;
    }
    if (is_stopped && file.read_offset > size_bytes) {
      StreamMerger& merger = mergers_.at(stream.target);
      file.read_offset -= merger.get_incomplete_line(stream).size();
      merger.discard_incomplete_line(stream);
    }
    file.final_size_bytes = is_finished ? size_bytes : std::max(file.final_size_bytes, size_bytes);
    if (writer == file.writer) file.size_bytes = size_bytes;
  }
}

void OutputReader::read_file(File& file, uint64_t end_offset) {
  if (file.read_offset >= end_offset) return;
  const StreamId& stream = file.writer.stream;
  StreamMerger& merger = mergers_.at(stream.target);
  const std::string path = directory_ / file.writer.get_file_name();
  // NFS revalidates its cache of a file only in open().
  const FileDescriptor input(
      check_system_call(::open(path.c_str(), O_RDONLY | O_NOFOLLOW | O_CLOEXEC), path));
  while (file.read_offset < end_offset) {
    StreamText piece{stream, file.read_offset,
                     std::string(std::min(kMaxPieceSize, end_offset - file.read_offset), '\0')};
    piece.text.resize(check_system_call(::pread(input.get(), piece.text.data(), piece.text.size(),
                                                static_cast<off_t>(piece.offset)),
                                        path));
    if (piece.text.empty()) {
      throw std::runtime_error(
          fmt::format("{} has {} bytes instead of {}", path, file.read_offset, end_offset));
    }
    const auto now = std::chrono::steady_clock::now();
    on_text_(stream.target, file.writer.is_numbered
                                ? merger.append_stream_text(piece, now)
                                : merger.append_text(file.source_id, piece.text, now));
    if (std::string error = merger.take_error(piece); !error.empty()) error_ = std::move(error);
    file.read_offset += piece.text.size();
  }
}

bool OutputReader::read_new_text(uint64_t max_size_bytes) {
  update_files();
  bool has_read = false;
  for (auto& [key, file] : files_) {
    has_read |= file.read_offset < file.size_bytes;
    read_file(file, std::min(file.size_bytes, file.read_offset + max_size_bytes));
  }
  for (auto& [target, merger] : mergers_) {
    if (!has_read) on_text_(target, merger.take_due_text(std::chrono::steady_clock::now()));
  }
  return has_read;
}

void OutputReader::finish_streams() {
  update_files();
  for (auto& [key, file] : files_) {
    read_file(file, file.final_size_bytes);
    if (key.is_numbered) continue;
    on_text_(key.stream.target, mergers_.at(key.stream.target).close_source(file.source_id));
  }
  for (auto& [target, merger] : mergers_) on_text_(target, merger.close_streams());
  if (!error_.empty()) throw std::runtime_error(error_);
}

OutputReader::Offsets OutputReader::get_offsets() const {
  Offsets offsets = start_offsets_;
  for (const auto& [key, file] : files_) {
    const uint64_t pending_size =
        key.is_numbered ? mergers_.at(key.stream.target).get_incomplete_line(key.stream).size() : 0;
    offsets[file.writer.get_file_name()] =
        file.read_offset - std::min(file.read_offset, pending_size);
  }
  return offsets;
}

}  // namespace tidemark
