#include <gmock/gmock.h>
#include <unistd.h>

#include "common/subprocess.h"
#include "node/wrappers/command_processes.h"
#include "node/wrappers/output_filters.h"

namespace tidemark {
namespace {

SubprocessOptions describe_command(const CommandMark& mark) {
  return {.command = {"sleep", "600"},
          .environment = {mark.environment_entry},
          .lock_limit = mark.lock_limit};
}

// exec() sets the environment only after it has resumed the parent.
void wait_for_environment(const Subprocess& process) {
  while (read_proc_file(process.get_process_id(), "environ").empty()) ::sched_yield();
}

TEST(CommandMark, CommandsWithEqualSmallLimitsAreDistinguished) {
  CommandMark own_mark = create_command_mark();
  CommandMark other_mark = create_command_mark();
  own_mark.lock_limit = other_mark.lock_limit = 50;
  const Subprocess own(describe_command(own_mark));
  const Subprocess other(describe_command(other_mark));
  wait_for_environment(own);
  EXPECT_THAT(list_marked_processes(own_mark),
              testing::ElementsAre(testing::Field(&ProcessInfo::process_id, own.get_process_id())));
}

TEST(CommandMark, ReadsTheProcessorTimeOfATracer) {
  const Subprocess tracer(
      {.command = {"sh", "-c", "printf $0 >/proc/self/comm; while :; do :; done",
                   kTracerProcessName}});
  while (read_process_info(tracer.get_process_id()).value().name != kTracerProcessName ||
         read_process_info(tracer.get_process_id()).value().processor_time_ticks == 0) {
    ::sched_yield();
  }
  EXPECT_GT(read_tracer_time(::getpid()).count(), 0);
  EXPECT_EQ(read_tracer_time(tracer.get_process_id()).count(), 0);
}

TEST(CommandMark, OnlyAMarkedReaderOfTheOutputIsAFilter) {
  const CommandMark mark = create_command_mark();
  const Pipe pipe = create_pipe();
  const Subprocess program(
      {.command = {"sleep", "600"}, .descriptors = {{STDOUT_FILENO, pipe.write_end.get()}}});
  const Subprocess caller(
      {.command = {"sleep", "600"}, .descriptors = {{STDIN_FILENO, pipe.read_end.get()}}});
  SubprocessOptions options = describe_command(mark);
  options.descriptors = {{STDIN_FILENO, pipe.read_end.get()}};
  const Subprocess filter(options);
  wait_for_environment(filter);
  const OutputFilters filters({program.get_process_id()}, mark, {});
  EXPECT_TRUE(filters.contains_process(filter.get_process_id()));
  EXPECT_FALSE(filters.contains_process(caller.get_process_id()));
}

}  // namespace
}  // namespace tidemark
