#include "restart/log/allow_list.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/mman.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <regex>
#include <set>

#include "restart/log/call_table.h"

namespace tidemark {
namespace {

// Far beyond the kernel's highest number.
constexpr int kCallNumberLimit = 2048;

bool has_entry(int number) {
  return std::ranges::count(get_allowed_calls(), number, &AllowedCall::number) != 0;
}

TEST(AllowList, EveryCallNumberIsDescribedListedOrUnrestorable) {
  for (int number = -1; number < kCallNumberLimit; ++number) {
    if (find_call_description(number) != nullptr || has_entry(number)) continue;
    for (const long argument : {0L, 1L, -1L}) {
      EXPECT_EQ(find_state_rule(number, {argument, argument, argument}), StateRule::unrestorable)
          << "call " << number;
    }
  }
}

TEST(AllowList, NoDescriptionHidesAnEntry) {
  for (const AllowedCall& call : get_allowed_calls()) {
    // The filter traps exit() only in a restored process. Call refines the other two.
    if (call.number == SYS_exit || call.number == SYS_fcntl || call.number == SYS_ioctl) continue;
    EXPECT_EQ(find_call_description(call.number), nullptr) << call.name;
  }
}

TEST(AllowList, EachEntryAppliesToItsOwnArguments) {
  for (const AllowedCall& call : get_allowed_calls()) {
    SystemCallArguments arguments{};
    arguments[call.selector_index] = call.selector;
    EXPECT_EQ(find_allowed_call(call.number, arguments), &call) << call.name;
  }
}

TEST(AllowList, UnlistedOperationsAreUnrestorable) {
  constexpr long kUnknownOperation = 0x7a7a;
  for (const int number :
       {SYS_prctl, SYS_arch_prctl, SYS_seccomp, SYS_madvise, SYS_fcntl, SYS_ioctl}) {
    EXPECT_EQ(find_state_rule(number, {kUnknownOperation, kUnknownOperation, kUnknownOperation}),
              StateRule::unrestorable)
        << "call " << number;
  }
  EXPECT_EQ(find_state_rule(SYS_fcntl, {0, F_SETLEASE}), StateRule::unrestorable);
  EXPECT_EQ(find_state_rule(SYS_madvise, {0, 0, MADV_HWPOISON}), StateRule::unrestorable);
}

// Each of these returns a descriptor or data that a rebuild of pages would lack.
TEST(AllowList, UnloggedSourcesOfFilesEndTheLog) {
  constexpr int kGetProcessDescriptor = 438;
  constexpr int kOpenTree = 428;
  for (const int number : {SYS_open_by_handle_at, SYS_mq_open, SYS_fanotify_init, SYS_tee,
                           SYS_recvmsg, kGetProcessDescriptor, kOpenTree}) {
    EXPECT_GE(find_state_rule(number, {}), StateRule::external_effect) << "call " << number;
  }
}

TEST(AllowList, TheContractMakesEveryAllowedCall) {
  std::ifstream file(std::filesystem::path(TIDEMARK_CONTRACT_DIRECTORY) /
                     "programs/process_state/allowed_calls.c");
  const std::string source{std::istreambuf_iterator<char>(file), {}};
  const std::regex use(
      R"re("(\w+)"|\b(?:CALL|PRINT|FAIL|FAIL_NEW|CONTROL)\((\w+)|\b[GS]ET\(\w+, (\w+))re");
  std::set<std::string> names;
  for (std::sregex_iterator match(source.begin(), source.end(), use), end; match != end; ++match)
    names.insert(match->str(1) + match->str(2) + match->str(3));
  for (const AllowedCall& call : get_allowed_calls()) {
    if (call.rule == StateRule::unrestorable) continue;
    EXPECT_TRUE(names.contains(call.name)) << "allowed_calls.c lacks " << call.name;
  }
}

}  // namespace
}  // namespace tidemark
