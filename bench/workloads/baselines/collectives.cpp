#include "workloads/baselines/collectives.h"

#include <algorithm>

namespace tidemark::bench {
namespace {

Link get_link_at(const Communicator& communicator, int rank_offset) {
  const int rank_count = communicator.get_rank_count();
  return {(communicator.get_rank() + rank_count + rank_offset) % rank_count, Channel::kControl};
}

}  // namespace

std::vector<Link> list_collective_links(const Communicator& communicator) {
  std::vector<Link> links;
  for (int distance = 1; distance < communicator.get_rank_count(); distance *= 2) {
    links.push_back(get_link_at(communicator, distance));
    links.push_back(get_link_at(communicator, -distance));
  }
  return links;
}

void reduce_minima(Communicator& communicator, std::span<uint64_t> values) {
  std::vector<uint64_t> received(values.size());
  for (int distance = 1; distance < communicator.get_rank_count(); distance *= 2) {
    communicator.start_receive(get_link_at(communicator, -distance),
                               std::as_writable_bytes(std::span(received)));
    communicator.start_send(get_link_at(communicator, distance), std::as_bytes(values));
    communicator.wait_for_channel(Channel::kControl);
    for (size_t index = 0; index < values.size(); ++index) {
      values[index] = std::min(values[index], received[index]);
    }
  }
}

void reduce_sums(Communicator& communicator, std::span<uint64_t> values) {
  const int rank = communicator.get_rank();
  const int rank_count = communicator.get_rank_count();
  const auto receive_values = [&](int rank_offset, std::span<uint64_t> target) {
    communicator.start_receive(get_link_at(communicator, rank_offset),
                               std::as_writable_bytes(target));
    communicator.wait_for_channel(Channel::kControl);
  };
  std::vector<uint64_t> received(values.size());
  int distance = 1;
  for (; distance < rank_count && rank % (2 * distance) == 0; distance *= 2) {
    if (rank + distance >= rank_count) continue;
    receive_values(distance, received);
    for (size_t index = 0; index < values.size(); ++index) values[index] += received[index];
  }
  if (rank != 0) {
    communicator.start_send(get_link_at(communicator, -distance), std::as_bytes(values));
    receive_values(-distance, received);
    std::ranges::copy(received, values.begin());
  }
  while ((distance /= 2) > 0) {
    if (rank + distance >= rank_count) continue;
    communicator.start_send(get_link_at(communicator, distance), std::as_bytes(values));
    communicator.wait_for_channel(Channel::kControl);
  }
}

void gather_records(Communicator& communicator, std::span<std::byte> records) {
  const int rank = communicator.get_rank();
  const int rank_count = communicator.get_rank_count();
  const size_t record_size = records.size() / rank_count;
  for (int distance = 1; distance < rank_count; distance *= 2) {
    const auto get_subtree = [&](int root) {
      return records.subspan(root * record_size,
                             std::min(distance, rank_count - root) * record_size);
    };
    if (rank % (2 * distance) == distance) {
      communicator.start_send(get_link_at(communicator, -distance), get_subtree(rank));
    } else if (rank % (2 * distance) == 0 && rank + distance < rank_count) {
      communicator.start_receive(get_link_at(communicator, distance), get_subtree(rank + distance));
    }
    communicator.wait_for_channel(Channel::kControl);
  }
}

}  // namespace tidemark::bench
