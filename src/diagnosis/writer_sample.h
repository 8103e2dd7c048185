// Estimates how many ranks write each page, from a sample of blocks on which all nodes agree.
#pragma once

#include <map>
#include <nlohmann/json.hpp>

#include "common/pages.h"

namespace tidemark {

// Keeps the written blocks with the lowest hashes. A block that is among the lowest of the whole
// job is therefore in the sample of every node that has written it. Not thread-safe.
class WriterSample {
 public:
  void record_write(Rank rank, PageSet pages);
  // An array of {block_hash, rank, pages}. Pages that the rank wrote only once do not count,
  // because initialization often has another layout.
  nlohmann::json list_writes() const;

 private:
  struct Writes {
    PageMask written_pages = 0;
    PageMask rewritten_pages = 0;
  };
  std::map<uint64_t, std::map<Rank, Writes>> writes_by_hash_;
};

inline constexpr unsigned kManyWriterCount = 3;

// The fraction of the sampled pages that have at least kManyWriterCount writers, from the entries
// of list_writes() of all nodes. It is 0 if so few pages are written that their layout is
// irrelevant.
double compute_many_writer_fraction(const nlohmann::json::array_t& entries);

}  // namespace tidemark
