// Objects that locks protect.
#pragma once

#include "record.h"

struct Cell {
  u8* address;
  size_t size;
};
struct Mailbox {
  u64 address, size, key;
};
struct Object {
  u64 lock_id;
  u8* version;
  u8* known;
  u8* mailboxes;
  std::vector<Cell> cells;
  unsigned write_period;
};
std::vector<Object> objects;
u8 *publications, *beacons, *grids[2];
RankState* saved_state;
struct Coordination {
  u64 semaphore_user_count, turn;
} * coordination;
int lock_count, append_descriptor = -1;
u64 random_index;
u64 draw_random(u64 bound) {
  return compute_hash(rank + 1000, state.step, state.operation, ++random_index) % bound;
}
u64 load_word(const u8* address) {
  u64 word;
  memcpy(&word, address, 8);
  return word;
}
void store_word(u8* address, u64 word) { memcpy(address, &word, 8); }

void create_objects() {
  lock_count = get_option("locks");
  objects.resize(lock_count + kSpanLockCount);
  size_t size = 0;
  const auto reserve_bytes = [&](size_t count) {
    size += count;
    return (u8*)(size - count);
  };
  for (size_t index = 0; index < objects.size(); ++index) {
    Object& object = objects[index];
    object.lock_id = index % 3 == 0   ? index
                     : index % 3 == 1 ? compute_hash(1, index) | 1ul << 40
                                      : ~u64{0} - index + 2;
    object.version = reserve_bytes(8 + compute_hash(2, index) % 3);
    object.write_period = get_option("large_cell_bytes") < 100 ? 2 : 1 + compute_hash(3, index) % 3;
  }
  for (size_t index = 0; index < objects.size(); ++index) {
    if (index < 48) objects[index].known = reserve_bytes(8 * rank_count + 1);
    if (index < 12) objects[index].mailboxes = reserve_bytes(sizeof(Mailbox) * kMailboxCount);
  }
  for (int round = 0; round < 4; ++round) {
    for (size_t index = 0; index < objects.size(); ++index) {
      const u64 hash = compute_hash(4, index, round);
      if (hash % 3 == 0 || (index >= 64 && round > 0)) continue;
      const size_t bounds[] = {3, 13, 13, 60, 200, 900, 9000};
      const size_t cell_size = 1 + (hash >> 8) % bounds[(hash >> 40) % (index < 64 ? 7 : 4)];
      objects[index].cells.push_back({reserve_bytes(cell_size), cell_size});
    }
  }
  // Objects 3 and 4 interleave over many pages, which makes their intervals bulk intervals.
  for (long cell = 0; cell < get_option("large_cells"); ++cell) {
    const size_t stride = get_option("large_stride"),
                 cell_size = std::min<size_t>(stride / 2, get_option("large_cell_bytes"));
    for (int index : {3, 4}) objects[index].cells.push_back({reserve_bytes(cell_size), cell_size});
    reserve_bytes(stride - 2 * cell_size);
  }
  const u64 base = (u64)map_region("objects", size);
  for (Object& object : objects) {
    object.version += base;
    if (object.known) object.known += base;
    if (object.mailboxes) object.mailboxes += base;
    for (Cell& cell : object.cells) cell.address += base;
  }
}
bool is_cell_written(size_t index, size_t cell, u64 version) {
  return compute_hash(5, index, cell, version) % objects[index].write_period == 0;
}
Cell get_publication(int writer, u64 number) {
  const u64 step = number / kMaxPublicationCount, slot = number % kMaxPublicationCount;
  const size_t stride = get_option("publications") > 1 ? 1237 : 21;
  return {
      publications + (((step % 3) * kMaxPublicationCount + slot) * rank_count + writer) * stride,
      stride};
}
// Writes outside any lock. Other ranks learn of it only through chains of locks.
void publish_data() {
  if (!get_option("publications") || state.publication_count + 1 >= kMaxPublicationCount) return;
  const u64 number = state.step * kMaxPublicationCount + state.publication_count++;
  const Cell cell = get_publication(rank, number);
  write_bytes(cell.address, cell.size, rank, number + 1);
  state.known[rank] = number + 1;
}
void verify_publications() {
  for (int writer = 0; writer < rank_count; ++writer) {
    const u64 count = state.known[writer] - state.step * kMaxPublicationCount;
    if (count == 0 || count > kMaxPublicationCount || draw_random(3) == 0) continue;
    for (u64 number : {state.known[writer] - 1, state.known[writer] - 1 - draw_random(count)}) {
      const Cell cell = get_publication(writer, number);
      verify_bytes("publication", cell.address, cell.size, writer, number + 1);
    }
  }
}
u64 read_object(size_t index) {
  Object& object = objects[index];
  const u64 version = load_word(object.version);
  const u64 read_period = 1 + draw_random(3);
  for (size_t cell = 0; cell < object.cells.size(); ++cell) {
    if (draw_random(read_period) != 0) continue;
    u64 last = version;
    while (last != 0 && !is_cell_written(index, cell, last)) --last;
    verify_bytes("object", object.cells[cell].address, object.cells[cell].size, index * 7 + cell,
                 last);
  }
  for (int writer = 0; object.known && get_option("publications") && writer < rank_count;
       ++writer) {
    state.known[writer] = std::max(state.known[writer], load_word(object.known + 8 * writer));
  }
  verify_publications();
  record_event(0, "read %zu %lu", index, version);
  return version;
}
// An allocation that this rank has removed from a mailbox, and frees later outside any lock.
Mailbox removed_allocation;
void free_allocation(Mailbox& mailbox) {
  if (mailbox.address == 0) return;
  verify_bytes("heap", (u8*)mailbox.address, mailbox.size, mailbox.key, mailbox.key + 1);
  if (draw_random(2))
    write_bytes((u8*)mailbox.address, mailbox.size, 0, 77);  // The last writes precede the free.
  check_status(tdm_free_memory((void*)mailbox.address), "free_memory");
  record_event(0, "free %lu %lu", mailbox.address, mailbox.key);
  mailbox = {};
}
Mailbox create_allocation() {
  const u64 arena_size = get_option("arena_kib") * 1024, bounds[] = {1, 100, 3000, arena_size / 12};
  Mailbox mailbox = {0, draw_random(bounds[draw_random(4)]),
                     ++state.allocation_count * kMaxRankCount + rank};
  void* address;
  check_status(tdm_allocate_memory(mailbox.size, &address), "allocate_memory");
  mailbox.address = (u64)address;
  record_event(0, "allocate %lu %lu %lu", mailbox.address, mailbox.size, mailbox.key);
  write_bytes((u8*)address, mailbox.size, mailbox.key, mailbox.key + 1);
  return mailbox;
}
void replace_allocation(Object& object) {
  u8* slot = object.mailboxes + sizeof(Mailbox) * draw_random(kMailboxCount);
  Mailbox mailbox;
  memcpy(&mailbox, slot, sizeof mailbox);
  if (!get_option("restartable") && draw_random(4) == 0) std::swap(mailbox, removed_allocation);
  free_allocation(mailbox);
  mailbox = create_allocation();
  memcpy(slot, &mailbox, sizeof mailbox);
}
void write_object(size_t index, u64 version) {
  Object& object = objects[index];
  store_word(object.version, version);
  for (size_t cell = 0; cell < object.cells.size(); ++cell) {
    if (!is_cell_written(index, cell, version) || (get_option("defect") == 1 && version == 20))
      continue;
    write_bytes(object.cells[cell].address, object.cells[cell].size, index * 7 + cell, version);
  }
  if (object.known && get_option("publications")) memcpy(object.known, state.known, 8 * rank_count);
  if (object.mailboxes && get_option("heap") && draw_random(2)) replace_allocation(object);
  record_event(0, "write %zu %lu", index, version);
}
