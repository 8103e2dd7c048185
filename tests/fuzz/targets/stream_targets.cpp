#include <algorithm>
#include <cmath>

#include "common/check.h"
#include "common/checksum.h"
#include "diff/block_diff.h"
#include "diff/instruction_set.h"
#include "fuzz/targets/fuzz_target.h"
#include "transport/frame.h"
#include "transport/handshake.h"
#include "transport/tls_pair.h"

namespace tidemark::test {
namespace {

using namespace transport;

template <class Record>
std::string encode_record(const Record& record) {
  return to_text(std::as_bytes(std::span(&record, 1)));
}

// Corrects the checksums, which no mutation would get right, so that the other checks are reached.
std::string sign_frames(std::string stream) {
  FrameHeader header;
  for (size_t offset = 0, seed = 0; offset + sizeof header <= stream.size(); ++seed) {
    std::memcpy(&header, &stream[offset], sizeof header);
    const std::string payload = stream.substr(offset + sizeof header, header.payload_size);
    header.payload_checksum = compute_checksum(payload.data(), payload.size(), seed);
    header.header_checksum =
        compute_checksum(&header, offsetof(FrameHeader, header_checksum), seed);
    std::memcpy(&stream[offset], &header, sizeof header);
    offset += sizeof header + payload.size();
  }
  return stream;
}

// Returns the frames, encoded again, and whether they are the whole stream.
std::pair<std::string, bool> read_frames(std::string_view stream, size_t read_ahead_size,
                                         FrameProtection protection = uint64_t{0}) {
  const size_t total_size = stream.size();
  FrameDecoder decoder(std::move(protection), read_ahead_size);
  std::string frames;
  while (!stream.empty() && decoder.get_error() == nullptr) {
    size_t read_size = 0;
    for (const std::span<std::byte> buffer : decoder.get_buffers()) {
      read_size += stream.copy(reinterpret_cast<char*>(buffer.data()), buffer.size(), read_size);
    }
    stream.remove_prefix(read_size);
    decoder.commit_bytes(read_size);
    while (const std::optional<Frame> frame = decoder.take_frame()) {
      frames += encode_record(frame->header) + to_text(frame->payload.get_view());
    }
  }
  return {frames, frames.size() == total_size};
}

// The frames are a prefix of the stream, however it is divided into reads. None is authentic.
bool decode_frames(const std::string& input) {
  const std::string stream = sign_frames(input);
  const auto result = read_frames(stream, sizeof(FrameHeader));
  TIDEMARK_CHECK(stream.starts_with(result.first) && read_frames(stream, 100) == result);
  TIDEMARK_CHECK(read_frames(stream, 100, FrameCipher(JobKey{1})).first.empty());
  return result.second;
}

std::vector<std::string> create_frames() {
  return {encode_record(FrameHeader{}) +
          encode_record(FrameHeader{.payload_size = 200, .kind = FrameKind::message}) +
          std::string(200, 'p')};
}

const TlsContext& get_tls_context() {
  static const TlsContext kContext(JobKey{1}, kProtocolName);
  return kContext;
}

// Returns what a dialer sends up to its Hello. It is random, and the same only within a process.
const std::string& get_handshake() {
  static const std::string kHandshake = [] {
    TlsPair pair(get_tls_context(), get_tls_context());
    return pair.client_handshake + encrypt_text(pair.client, encode_handshake_message(Hello{}));
  }();
  return kHandshake;
}

// No recorded or changed handshake yields plaintext. Returns whether the server has answered with a
// ServerHello, for which the ClientHello must be intact.
bool decode_handshake(const std::string& input) {
  constexpr char kHandshakeRecordType = 22;
  TlsSession server(get_tls_context(), TlsRole::server);
  TIDEMARK_CHECK(process_input(server, input).empty());
  std::span<const std::byte> no_input;
  TIDEMARK_CHECK(!server.advance_handshake(no_input));
  return take_output(server).starts_with(kHandshakeRecordType);
}

constexpr unsigned kDiffPageCount = 2;

template <class Number>
std::vector<std::byte> create_pages(double phase, size_t stride = 1) {
  std::vector<std::byte> pages(kDiffPageCount * kPageSize);
  for (size_t index = 0; index < pages.size() / sizeof(Number); ++index) {
    const double angle = 0.01 * static_cast<double>(index) + (index % stride == 0 ? phase : 0);
    const auto value = static_cast<Number>(1000 * std::sin(angle));
    std::memcpy(&pages[index * sizeof value], &value, sizeof value);
  }
  return pages;
}

// The first byte selects the pages. All instruction sets and conversions give the same result.
bool decode_diff(const std::string& input) {
  if (input.empty()) return false;
  static const std::vector<std::byte> kTwins = create_pages<double>(0);
  const BlockDiff diff{BlockId{}, input[0] & get_page_range(0, kDiffPageCount),
                       to_bytes(std::string_view(input).substr(1))};
  if (!is_well_formed(diff)) return false;
  TIDEMARK_CHECK(((find_base_mismatches(diff, kTwins.data()) | find_dependent_pages(diff, diff)) &
                  ~diff.pages) == 0);
  std::vector<std::byte> expected = kTwins;
  const bool is_applied = apply_diff(diff, expected.data());
  for (int set = 0; set <= to_index(detect_instruction_set()); ++set) {
    select_instruction_set(static_cast<InstructionSet>(set));
    for (const BlockDiff& variant :
         {diff, select_pages(diff, kAllPages), convert_to_masked(diff, kAllPages, kTwins.data())}) {
      std::vector<std::byte> pages = kTwins;
      TIDEMARK_CHECK(is_well_formed(variant) && apply_diff(variant, pages.data()) == is_applied);
      TIDEMARK_CHECK(!is_applied || pages == expected);
    }
  }
  return is_applied;
}

template <class Number>
void append_diffs(std::vector<std::string>& seeds) {
  const std::vector<std::byte> twins = create_pages<Number>(0);
  std::vector<std::byte> output(kMaxBlockDiffSize);
  for (const size_t stride : {1, 3, 100}) {
    const std::vector<std::byte> pages = create_pages<Number>(0.1, stride);
    for (const DeltaEffort effort : {DeltaEffort::fastest, DeltaEffort::smallest}) {
      BlockDiffWriter writer(output);
      writer.add_delta(0, pages.data(), twins.data(), effort);
      if (stride > 1) writer.add_masked(1, &pages[kPageSize], &twins[kPageSize]);
      const auto page_mask = static_cast<char>(writer.get_pages());
      seeds.push_back(page_mask + to_text(std::span(output).first(writer.finish())));
    }
    std::vector<std::byte> checked_output(kMaxBlockDiffSize);
    BlockDiffWriter checked(checked_output);
    BlockDiffWriter(output).add_masked_and_checked(0, pages.data(), twins.data(),
                                                   DeltaEffort::smallest, 1000, checked);
    seeds.push_back(static_cast<char>(checked.get_pages()) +
                    to_text(std::span(checked_output).first(checked.finish())));
  }
}

std::vector<std::string> create_diffs() {
  std::vector<std::string> seeds;
  append_diffs<double>(seeds);
  append_diffs<float>(seeds);
  append_diffs<int32_t>(seeds);
  return seeds;
}

}  // namespace

std::vector<FuzzTarget> get_stream_targets() {
  return {{"frames", decode_frames, create_frames, /*seeded_input_count=*/0},
          {"handshake", decode_handshake, [] { return std::vector{get_handshake()}; }},
          {"diff", decode_diff, create_diffs, /*seeded_input_count=*/0}};
}

}  // namespace tidemark::test
