#include "worker/prediction/stream_detector.h"

namespace tidemark {
namespace {

constexpr size_t kMaxMinorGap = 4;

}  // namespace

PageRange AccessStream::get_window(size_t page, size_t page_count, PageRange region) const {
  // A hole would keep its extent from becoming a huge page. The differences below wrap around where
  // `span` is on the other side.
  const size_t max_gap = length == 0 ? 0 : page_count / 16;
  PageRange window{page, page + 1};
  if (is_descending) {
    window.begin -= std::min(page, page_count - 1);
    const size_t boundary =
        (window.begin + kPagesPerExtent - 1) / kPagesPerExtent * kPagesPerExtent;
    if (boundary <= page) window.begin = boundary;
    if (span.begin - window.end <= max_gap) window.end = span.begin;
  } else {
    window.end += page_count - 1;
    const size_t boundary = window.end / kPagesPerExtent * kPagesPerExtent;
    if (boundary > page) window.end = boundary;
    if (page - span.end <= max_gap) window.begin = span.end;
  }
  return window.intersect_with(region);
}

AccessStream& StreamDetector::find_stream(size_t page, size_t hole_page_count) {
  AccessStream* match = nullptr;
  AccessStream* oldest = streams_.data();
  for (AccessStream& stream : streams_) {
    if (stream.last_use < oldest->last_use) oldest = &stream;
    if (stream.span.size() == 0) continue;
    // The differences wrap around where the page is on the other side.
    const size_t length = stream.length + stream.span.size();
    const size_t gap = std::max(
        {std::min(length / 4, max_gap_), std::min(length / 32, kMaxMinorGap), hole_page_count});
    const bool is_adjacent = page - stream.span.end <= gap || stream.span.begin - 1 - page <= gap;
    if (is_adjacent && (match == nullptr || stream.last_use > match->last_use)) match = &stream;
  }
  if (match == nullptr) {
    match = &(*oldest = {});
  } else {
    const bool is_descending = page < match->span.begin;
    if (is_descending != match->is_descending && match->length != 0) {
      // An access just behind a stream starts another one.
      match = &(*oldest = {});
    } else {
      match->is_descending = is_descending;
      match->length += match->span.size();
      if (hole_page_count != 0)
        match->length += is_descending ? match->span.begin - 1 - page : page - match->span.end;
    }
  }
  if (match->length == 0) match->first_page = page;
  match->last_page = page;
  match->last_use = ++fault_count_;
  return *match;
}

}  // namespace tidemark
