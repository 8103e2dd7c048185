#include "snapshot/journal_view.h"

#include <gmock/gmock.h>

#include <fstream>

#include "support/process.h"

namespace tidemark::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Returns where the file that had `path` is after a rename of /staging over /latest.
std::vector<std::string> locate_after_rename(const std::string& path, bool is_target_empty) {
  const TemporaryDirectory directory;
  const UndoDirectory journal(directory.get_path() / "snapshots", 1);
  journal.add_entry(1, ".record",
                    encode_value(UndoRecord{.action = UndoAction::restore_directory,
                                            .path = "/latest",
                                            .is_empty = is_target_empty}));
  journal.add_entry(2, ".record",
                    encode_value(UndoRecord{UndoAction::reverse_rename, "/staging", "/latest"}));
  JournalView view(journal, 1, 1);
  view.load_records();
  return view.locate_file(path).paths;
}

TEST(JournalView, ReplacedDirectoryHadNoFiles) {
  EXPECT_THAT(locate_after_rename("/latest/frame", /*is_target_empty=*/true), IsEmpty());
  EXPECT_THAT(locate_after_rename("/staging/frame", /*is_target_empty=*/true),
              ElementsAre("/staging/frame", "/latest/frame"));
}

TEST(JournalView, DirectoryKeepsItsFilesAfterFailedRename) {
  EXPECT_THAT(locate_after_rename("/latest/frame", /*is_target_empty=*/false),
              ElementsAre("/latest/frame"));
}

// Adds the record of the creation of `path` as rank 1 does, and returns its ID.
UndoRecordId append_creation(const UndoDirectory& journal, UndoRecordId id, UndoRecordId previous,
                             const std::string& path) {
  const UndoRecord record{
      .action = UndoAction::remove_path, .path = path, .rank = 1, .previous = previous};
  std::filesystem::rename(
      journal.get_path() / journal.add_entry(0, ".temporary", encode_value(record)),
      journal.get_record_entry(id).path);
  const UndoHead head{id};
  std::ofstream(journal.get_path() / kUndoHeadsName)
      .seekp(get_head_offset(1))
      .write(reinterpret_cast<const char*>(&head), sizeof head);
  return id;
}

TEST(JournalView, LaterLoadReadsOnlyTheNewRecords) {
  const TemporaryDirectory directory;
  const UndoDirectory journal(directory.get_path() / "snapshots", 1);
  const UndoRecordId first = append_creation(journal, {1, 1}, {}, "/first");
  JournalView view(journal, 1, 1);
  view.load_records();

  append_creation(journal, {2, 1}, append_creation(journal, {1, 2}, first, "/second"), "/third");
  // A listing would find this entry, and a second read of the first record would fail.
  std::ofstream(journal.get_record_entry({3, 1}).path) << "no record";
  std::filesystem::remove(journal.get_record_entry(first).path);
  view.load_records();

  for (const char* path : {"/first", "/second", "/third"})
    EXPECT_THAT(view.locate_file(path).paths, IsEmpty()) << path;
  EXPECT_THAT(view.locate_file("/older").paths, ElementsAre("/older"));
}

}  // namespace
}  // namespace tidemark::test
