#include "stdio/stream_history.h"

namespace tidemark {

void TextDigest::append_text(std::string_view text) {
  constexpr uint64_t kMultiplier = 0x100000001b3;
  for (const char character : text) {
    const bool is_digit = character >= '0' && character <= '9';
    if (character == ' ') {
      position = {position.token_count, position.space_count + 1};
    } else if (is_digit && position.digit_count != 0) {
      ++position.digit_count;
    } else {
      position = {position.token_count + 1, 0, is_digit ? 1U : 0U};
      hash = (hash ^ static_cast<unsigned char>(is_digit ? '0' : character)) * kMultiplier;
    }
  }
}

void StreamHistory::append_text(std::string_view text) {
  if (end_offset <= head.size()) {
    head.resize(end_offset);
    head += text.substr(0, 2 * kTailSize - head.size());
  }
  end_offset += text.size();
  tail += text;
  if (tail.size() <= 2 * kTailSize) return;
  const size_t size = tail.size() - kTailSize;
  prefix_digest.append_text(std::string_view(tail).substr(0, size));
  tail.erase(0, size);
}

TextDigest StreamHistory::compute_digest() const {
  TextDigest digest = prefix_digest;
  digest.append_text(tail);
  return digest;
}

}  // namespace tidemark
