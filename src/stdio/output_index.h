// The layout of a job's stored output in its run directory:
//
//   tidemark-output-JOB/rank-R.{out,err}   the streams of rank R, with each byte at its offset
//   tidemark-output-JOB/index/NAME         the StoredStreams of one node process, its only writer
//   tidemark-output                        a link to the directory of the latest job
//
// A file may have holes beyond its size in an index, so a reader uses only that size.
#pragma once

#include <filesystem>
#include <vector>

#include "stdio/stream_merger.h"

namespace tidemark {

// The run directory may be the working directory, in which a program may create `output`.
inline constexpr std::string_view kOutputLinkName = "tidemark-output";
inline constexpr std::string_view kOutputDirectoryPrefix = "tidemark-output-";
inline constexpr std::string_view kIndexDirectoryName = "index";

// Identifies what one process of a rank writes to one file.
struct StreamWriter {
  StreamId stream;
  uint32_t incarnation = 0;
  // If false, no replay repeats the text, which has its own file; see OutputPipe.
  bool is_numbered = true;

  std::string get_file_name() const;
  auto operator<=>(const StreamWriter&) const = default;
};

struct StoredStream {
  StreamWriter writer;
  // The bytes before this offset are durable.
  uint64_t size_bytes = 0;
  // The rank has exited, so the bytes that earlier processes wrote beyond the size are invalid.
  bool is_finished = false;
  // The job has stopped at a snapshot, which has the incomplete line that followed the size.
  bool is_stopped = false;
  // The stream begins with so many bytes of such a line.
  uint64_t resumed_size_bytes = 0;
};

// The functions throw std::exception.
void publish_index(const std::filesystem::path& directory, const std::string& name,
                   const std::vector<StoredStream>& streams, bool is_durable);
// Returns the entries of all indexes, ordered by their writers.
std::vector<StoredStream> read_indexes(const std::filesystem::path& directory);

}  // namespace tidemark
