// The file of a wrapper's `| tee FILE`. Its only state is the offset, so a checkpoint can store it,
// and the node of a restored program can continue the file.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <string>

#include "common/posix.h"
#include "node/wrappers/command_processes.h"
#include "protocol/types/wrapper_state.h"

namespace tidemark {

// The functions of this class wait for the file system, and so must not run on an event loop. They
// throw std::runtime_error if the file may lack some of the program's output.
class TeeFile {
 public:
  virtual ~TeeFile() = default;

  // Waits until the program's output has been copied, and syncs the file. The program must not
  // write meanwhile.
  virtual TeePosition flush_output() = 0;
  // Likewise after the program and its filters have exited.
  virtual void finish_output() = 0;
  // The name of the pipe that is copied, as in /proc. It does not block.
  virtual std::string get_input_name() const = 0;
};

// Returns null unless `process` is the system's `tee` with one regular file, to which it does not
// append.
std::shared_ptr<TeeFile> attach_to_tee(const ProcessInfo& process);

// Takes the place of `tee` for a restored program, with a thread of its own. The thread ends when
// the pipe has no writer.
class RestoredTee : public TeeFile {
 public:
  // Copies the pipe `input` to the pipe `output`, if that is valid, and to the file from `position`
  // on.
  static std::shared_ptr<RestoredTee> create_tee(FileDescriptor input, FileDescriptor output,
                                                 TeePosition position);

  // The program is restored. Earlier bytes come from the restore prefix, and are dropped.
  void start_copy();
  // Returns why the file is incomplete, or "". Like start_copy(), it does not block.
  std::string get_error();
  TeePosition flush_output() override;
  void finish_output() override { flush_output(); }
  std::string get_input_name() const override;

 private:
  void run_thread();
  void open_file();
  // Returns the result of read().
  ssize_t copy_piece();
  void set_error(std::string error);

  FileDescriptor input_;
  FileDescriptor output_;
  // It is held during file operations, and guards the next three members.
  std::mutex copy_mutex_;
  bool is_file_opened_ = false;
  FileDescriptor file_;
  TeePosition position_;
  // Guards the reads of `input_`, and the next two members.
  std::mutex state_mutex_;
  bool is_started_ = false;
  std::string error_;
};

}  // namespace tidemark
