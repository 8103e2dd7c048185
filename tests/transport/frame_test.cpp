#include "transport/frame.h"

#include <gtest/gtest.h>

#include <set>

#include "common/checksum.h"
#include "common/checksum_kernel.h"
#include "transport/sequence_set.h"
#include "transport/test_network.h"

namespace tidemark::transport {
namespace {

constexpr uint64_t kSeed = 42;
using Stream = std::vector<std::byte>;

FrameProtection create_protection(bool is_encrypted) {
  // Most streams span several keys.
  if (is_encrypted) return FrameCipher(JobKey{1}, /*bytes_per_key=*/500);
  return kSeed;
}

// Message n has sequence number n and the payload create_payload(n, sizes[n]).
std::deque<OutgoingMessage> create_messages(const std::vector<size_t>& sizes,
                                            std::mt19937& generator) {
  std::deque<OutgoingMessage> messages;
  for (uint64_t id = 0; id < sizes.size(); ++id) {
    const Bytes payload = create_payload(id, sizes[id]);
    const size_t split_offset = generator() % (sizes[id] + 1);
    const std::vector pieces{payload.get_slice(0, split_offset), Bytes(),
                             payload.get_slice(split_offset, sizes[id] - split_offset)};
    messages.push_back({FrameKind::message, {}, id, pieces});
  }
  return messages;
}

Stream take_stream(FrameEncoder& encoder, std::mt19937& generator) {
  Stream stream;
  while (!encoder.is_empty()) {
    const iovec buffer = encoder.get_buffers()[0];
    const size_t size = 1 + generator() % buffer.iov_len;
    const auto* data = static_cast<const std::byte*>(buffer.iov_base);
    stream.insert(stream.end(), data, data + size);
    encoder.consume_bytes(size);
  }
  return stream;
}

Stream encode_frames(const std::vector<size_t>& sizes, bool is_encrypted, std::mt19937& generator) {
  FrameEncoder encoder(create_protection(is_encrypted));
  for (const OutgoingMessage& message : create_messages(sizes, generator))
    encoder.append_frame(message, 0);
  return take_stream(encoder, generator);
}

// Feeds `stream` in reads of random sizes. Checks and counts the frames.
size_t decode_frames(FrameDecoder& decoder, std::span<const std::byte> stream,
                     const std::vector<size_t>& sizes, std::mt19937& generator) {
  size_t frame_count = 0;
  while (!stream.empty() && decoder.get_error() == nullptr) {
    const size_t max_size = std::min<size_t>(stream.size(), 1 + generator() % 700);
    size_t read_size = 0;
    for (const std::span<std::byte> buffer : decoder.get_buffers()) {
      const size_t size = std::min(buffer.size(), max_size - read_size);
      std::copy_n(stream.begin() + read_size, size, buffer.begin());
      read_size += size;
    }
    stream = stream.subspan(read_size);
    decoder.commit_bytes(read_size);
    for (; const auto frame = decoder.take_frame(); ++frame_count) {
      const Bytes expected = create_payload(frame_count, sizes.at(frame_count));
      EXPECT_EQ(frame->header.sequence, frame_count);
      EXPECT_TRUE(std::equal(expected.data(), expected.data() + expected.size(),
                             frame->payload.data(), frame->payload.data() + frame->payload.size()));
    }
  }
  return frame_count;
}

void mutate_stream(Stream& stream, std::mt19937& generator) {
  const size_t offset = generator() % stream.size();
  const size_t size = 1 + generator() % std::min<size_t>(stream.size() - offset, 200);
  const auto position = stream.begin() + offset;
  const Stream range(position, position + size);
  switch (generator() % 4) {
    case 0:
      *position ^= std::byte(1 << generator() % 8);
      break;
    case 1:
      stream.erase(position, position + size);
      break;
    case 2:
      stream.insert(position, range.begin(), range.end());
      break;
    default:
      std::generate_n(position, size, [&] { return std::byte(generator()); });
  }
}

TEST(FrameTest, MutatedStreamsYieldExactlyTheFramesBeforeTheMutation) {
  for (unsigned seed = 0; seed < 20'000 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 generator(seed);
    std::vector<size_t> sizes(1 + generator() % 8);
    for (size_t& size : sizes) size = generator() % (1 << generator() % 12);
    const bool is_encrypted = seed >= 10'000;
    const Stream original = encode_frames(sizes, is_encrypted, generator);
    Stream stream = original;
    if (seed % 10 != 0) mutate_stream(stream, generator);

    const size_t intact_size =
        std::mismatch(stream.begin(), stream.end(), original.begin(), original.end()).first -
        stream.begin();
    size_t intact_count = 0;
    for (size_t end = 0; intact_count < sizes.size(); ++intact_count) {
      end += sizeof(FrameHeader) + sizes[intact_count];
      if (is_encrypted && sizes[intact_count] != 0) end += FrameCipher::kTagSize;
      if (end > intact_size) break;
    }
    FrameDecoder decoder(create_protection(is_encrypted), sizeof(FrameHeader) + seed % 3 * 500);
    EXPECT_EQ(decode_frames(decoder, stream, sizes, generator), intact_count);
    if (stream.size() == original.size()) {
      EXPECT_EQ(decoder.get_error() == nullptr, stream == original);
    }
  }
}

const char* find_error(const FrameHeader& header, uint64_t seed) {
  std::mt19937 generator(0);
  FrameDecoder decoder(seed, sizeof header);
  decode_frames(decoder, std::as_bytes(std::span(&header, 1)), {}, generator);
  return decoder.get_error();
}

FrameHeader sign_header(FrameHeader header) {
  header.header_checksum = compute_checksum(&header, offsetof(FrameHeader, header_checksum), kSeed);
  return header;
}

TEST(FrameTest, InvalidHeadersFailBeforeAnyPayloadArrives) {
  FrameHeader header = sign_header({.payload_size = 100, .kind = FrameKind::message});
  EXPECT_STREQ(find_error(header, kSeed), nullptr);
  EXPECT_STREQ(find_error(header, kSeed + 1), "header checksum mismatch");
  header.payload_size = kMaxFrameSize + 1;
  EXPECT_STREQ(find_error(header, kSeed), "header checksum mismatch");
  EXPECT_STREQ(find_error(sign_header(header), kSeed), "payload_size exceeds the limit");
  EXPECT_STREQ(find_error(sign_header({.kind = FrameKind{5}}), kSeed), "unknown frame kind");
  EXPECT_STREQ(find_error(sign_header({.service = Service{0xff}}), kSeed), "unknown service");
}

TEST(FrameTest, LargeMessagesTravelInFragments) {
  const std::vector<size_t> sizes{kMaxFrameSize, kMaxFrameSize + 1, 0, 3 * kMaxFrameSize, 100};
  for (const bool is_encrypted : {false, true}) {
    std::mt19937 generator(1);
    FrameDecoder decoder(create_protection(is_encrypted), 500);
    EXPECT_EQ(
        decode_frames(decoder, encode_frames(sizes, is_encrypted, generator), sizes, generator),
        sizes.size());
    EXPECT_EQ(decoder.get_error(), nullptr);
    EXPECT_FALSE(decoder.has_partial_payload());
  }
}

TEST(FrameTest, BundlesYieldTheirMessagesInOrder) {
  size_t max_bundled_count = 0;
  for (unsigned seed = 0; seed < 500 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 generator(seed);
    std::vector<size_t> sizes(1 + generator() % 40);
    for (size_t& size : sizes) size = generator() % (1 << generator() % 17);
    const std::deque<OutgoingMessage> messages = create_messages(sizes, generator);
    FrameEncoder encoder(create_protection(seed % 2 == 0));
    for (size_t index = 0; index < messages.size();) {
      const size_t count = encoder.append_bundle(messages, index, 0);
      max_bundled_count = std::max(max_bundled_count, count);
      index += count;
    }
    FrameDecoder decoder(create_protection(seed % 2 == 0), sizeof(FrameHeader) + seed % 3 * 500);
    EXPECT_EQ(decode_frames(decoder, take_stream(encoder, generator), sizes, generator),
              sizes.size());
    EXPECT_EQ(decoder.get_error(), nullptr);
  }
  EXPECT_GT(max_bundled_count, 10);
}

// Decodes a bundle that consists of the first `size` bytes of `header`.
const char* find_bundle_error(const BundledHeader& header, size_t size = sizeof(BundledHeader)) {
  std::mt19937 generator(1);
  FrameEncoder encoder(kSeed);
  const Bytes payload = Bytes::copy_from(std::as_bytes(std::span(&header, 1)).first(size));
  encoder.append_frame({.kind = FrameKind::bundle, .pieces = {payload}}, 0);
  FrameDecoder decoder(kSeed, sizeof(FrameHeader));
  decode_frames(decoder, take_stream(encoder, generator), {0}, generator);
  return decoder.get_error();
}

TEST(FrameTest, MalformedBundlesEndTheStream) {
  EXPECT_STREQ(find_bundle_error({.kind = FrameKind::message}), nullptr);
  for (const size_t size : {size_t{0}, sizeof(BundledHeader) - 1})
    EXPECT_STREQ(find_bundle_error({.kind = FrameKind::message}, size), "malformed bundle");
  EXPECT_STREQ(find_bundle_error({.payload_size = 1, .kind = FrameKind::message}),
               "malformed bundle");
  EXPECT_STREQ(find_bundle_error({.kind = FrameKind::bundle}), "malformed bundle");
  EXPECT_STREQ(find_bundle_error({.kind = FrameKind::message, .service = Service{0xff}}),
               "unknown service");
}

Stream encrypt_text(FrameCipher& cipher, const Bytes& text) {
  Stream ciphertext(text.size() + FrameCipher::kTagSize);
  cipher.encrypt_pieces({&text, 1}, ciphertext.data());
  return ciphertext;
}

bool is_authentic(FrameCipher& cipher, Stream ciphertext) {
  return cipher.decrypt_in_place(ciphertext);
}

TEST(FrameCipherTest, ReplayedSkippedAndForeignTextsAreRefused) {
  FrameCipher sender(JobKey{1});
  const Stream first = encrypt_text(sender, create_payload(0, 100));
  const Stream second = encrypt_text(sender, create_payload(0, 100));
  EXPECT_FALSE(std::equal(first.begin(), first.begin() + 100, second.begin()));
  FrameCipher receiver(JobKey{1});
  EXPECT_TRUE(is_authentic(receiver, first));
  EXPECT_FALSE(is_authentic(receiver, first));
  FrameCipher skipping_receiver(JobKey{1});
  EXPECT_FALSE(is_authentic(skipping_receiver, second));
  FrameCipher foreign_receiver(JobKey{2});
  EXPECT_FALSE(is_authentic(foreign_receiver, first));
}

TEST(FrameCipherTest, KeyChangesWheneverItsLimitIsReached) {
  const Bytes text = create_payload(0, 100);
  const uint64_t limit = 2 * (text.size() + FrameCipher::kTagSize);
  FrameCipher sender(JobKey{1}, limit);
  FrameCipher receiver(JobKey{1}, limit);
  FrameCipher slower_receiver(JobKey{1}, 2 * limit);
  for (unsigned index = 0; index < 8; ++index) {
    const Stream ciphertext = encrypt_text(sender, text);
    EXPECT_TRUE(is_authentic(receiver, ciphertext)) << index;
    EXPECT_EQ(is_authentic(slower_receiver, ciphertext), index < 2) << index;
  }
}

TEST(ChecksumTest, DependsOnNeitherPiecesNorInstructionSet) {
  std::mt19937 generator(1);
  Stream data(5000);
  std::generate(data.begin(), data.end(), [&] { return std::byte(generator()); });
  for (size_t size = 0; size < data.size(); ++size) {
    const size_t split_offset = generator() % (size + 1);
    const iovec whole{data.data(), size};
    const std::array<iovec, 2> pieces{
        {{data.data(), split_offset}, {data.data() + split_offset, size - split_offset}}};
    for (const uint64_t seed : {uint64_t{0}, kSeed}) {
      const uint64_t expected = hash_pieces(&whole, 1, seed);
      ASSERT_EQ(compute_checksum(&whole, 1, seed), expected) << size;
      ASSERT_EQ(compute_checksum(pieces.data(), pieces.size(), seed), expected) << size;
    }
  }
}

TEST(SequenceSetTest, MatchesASetAndMergesRanges) {
  std::mt19937 generator(1);
  SequenceSet sequences;
  std::set<uint64_t> model;
  while (model.size() < 500) {
    const uint64_t sequence = generator() % 500;
    ASSERT_EQ(sequences.insert_sequence(sequence), model.insert(sequence).second);
    ASSERT_FALSE(model.contains(sequences.get_first_missing_sequence()));
  }
  EXPECT_EQ(sequences.get_first_missing_sequence(), 500);
}

}  // namespace
}  // namespace tidemark::transport
