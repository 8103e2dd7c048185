#include "snapshot/journal_view.h"

#include <gmock/gmock.h>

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

}  // namespace
}  // namespace tidemark::test
