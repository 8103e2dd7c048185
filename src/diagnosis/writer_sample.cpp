#include "diagnosis/writer_sample.h"

#include <array>

#include "common/checksum.h"

namespace tidemark {
namespace {

constexpr size_t kSampleBlockCount = 32;
constexpr size_t kMinSamplePageCount = 32;

}  // namespace

void WriterSample::record_write(Rank rank, PageSet pages) {
  const uint64_t hash = compute_checksum(&pages.block, sizeof pages.block, 0);
  if (writes_by_hash_.size() == kSampleBlockCount && hash > writes_by_hash_.rbegin()->first) return;
  Writes& writes = writes_by_hash_[hash][rank];
  writes.rewritten_pages |= writes.written_pages & pages.pages;
  writes.written_pages |= pages.pages;
  if (writes_by_hash_.size() > kSampleBlockCount) writes_by_hash_.erase(--writes_by_hash_.end());
}

nlohmann::json WriterSample::list_writes() const {
  nlohmann::json entries = nlohmann::json::array();
  for (const auto& [hash, writes_by_rank] : writes_by_hash_) {
    for (const auto& [rank, writes] : writes_by_rank) {
      entries.push_back(
          {{"block_hash", hash}, {"rank", to_index(rank)}, {"pages", writes.rewritten_pages}});
    }
  }
  return entries;
}

double compute_many_writer_fraction(const nlohmann::json::array_t& entries) {
  // A rank that has moved appears on several nodes.
  std::map<uint64_t, std::map<uint32_t, PageMask>> pages_by_hash;
  for (const nlohmann::json& entry : entries) {
    pages_by_hash[entry.at("block_hash")][entry.at("rank")] |= entry.at("pages").get<PageMask>();
  }
  while (pages_by_hash.size() > kSampleBlockCount) pages_by_hash.erase(--pages_by_hash.end());
  size_t page_count = 0;
  size_t many_writer_page_count = 0;
  for (const auto& [hash, pages_by_rank] : pages_by_hash) {
    std::array<unsigned, kPagesPerBlock> writer_counts{};
    for (const auto& [rank, pages] : pages_by_rank) {
      for_each_page(pages, [&](unsigned index) {
        page_count += ++writer_counts[index] == 1 ? 1 : 0;
        many_writer_page_count += writer_counts[index] == kManyWriterCount ? 1 : 0;
      });
    }
  }
  if (page_count < kMinSamplePageCount) return 0;
  return static_cast<double>(many_writer_page_count) / static_cast<double>(page_count);
}

}  // namespace tidemark
