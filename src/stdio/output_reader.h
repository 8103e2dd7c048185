#pragma once

#include <functional>

#include "stdio/output_index.h"

namespace tidemark {

// Merges the stored streams of one job into a standard output and a standard error, as a launcher
// does. The job may still run. The functions throw std::exception.
class OutputReader {
 public:
  // `target` is STDOUT_FILENO or STDERR_FILENO.
  using TextHandler = std::function<void(int target, std::string_view text)>;
  // By the name of a file: the number of its bytes that have been passed on.
  using Offsets = std::map<std::string, uint64_t>;

  // Omits the bytes before `start_offsets`. LineMerger describes the flags, of which
  // `is_sole_writer` concerns the standard output.
  OutputReader(std::filesystem::path directory, Offsets start_offsets, bool is_interactive,
               bool is_sole_writer, TextHandler on_text);

  // The preceding job has stopped in `directory`, and its reader at `offsets`. Omits the starts of
  // lines that it has shown early, and with which this job's streams begin.
  void omit_shown_text(const std::filesystem::path& directory, const Offsets& offsets);
  // Passes on the lines that the nodes have stored since the last call, but at most
  // `max_size_bytes` of each file. Returns whether it has read anything.
  bool read_new_text(uint64_t max_size_bytes);
  // Passes on all remaining text, including incomplete lines.
  void finish_streams();
  Offsets get_offsets() const;

 private:
  struct File {
    // The latest process that has written to the file.
    StreamWriter writer;
    LineMerger::SourceId source_id = 0;
    uint64_t read_offset = 0;
    // The merger has not received the bytes before this offset.
    uint64_t start_offset = 0;
    // The size that `writer` has stored, and the largest valid size of any process.
    uint64_t size_bytes = 0;
    uint64_t final_size_bytes = 0;
  };

  void update_files();
  void read_file(File& file, uint64_t end_offset);

  const std::filesystem::path directory_;
  const Offsets start_offsets_;
  const TextHandler on_text_;
  // From omit_shown_text(), by rank and target.
  std::map<std::pair<Rank, int>, uint64_t> shown_sizes_;
  // The key is the target descriptor.
  std::map<int, StreamMerger> mergers_;
  // The keys have no incarnation if the text is numbered.
  std::map<StreamWriter, File> files_;
  // The last result of StreamMerger::take_error().
  std::string error_;
};

}  // namespace tidemark
