// Imitates older kernels with a seccomp filter.
#pragma once

#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <array>
#include <cerrno>
#include <cstddef>
#include <cstdint>
#include <system_error>

namespace tidemark::test {

struct KernelFeatures {
  const char* name = "";
  uint32_t max_advice = 0;
  bool has_userfaultfd = false;
};

inline constexpr KernelFeatures kWithoutGuardMarkers{"WithoutGuardMarkers", MADV_HWPOISON, true};
inline constexpr std::array kKernelVariants{
    KernelFeatures{"Unrestricted", UINT32_MAX, true}, kWithoutGuardMarkers,
    KernelFeatures{"WithoutCollapse", MADV_KEEPONFORK, true},
    KernelFeatures{"WithoutUserfaultfd", MADV_KEEPONFORK, false}};

// The filter applies to the calling thread, and to the threads and processes that it starts later.
inline void restrict_thread(const KernelFeatures& features) {
  const uint32_t userfaultfd_action =
      features.has_userfaultfd ? SECCOMP_RET_ALLOW : SECCOMP_RET_ERRNO | EPERM;
  auto instructions = std::to_array<sock_filter>(
      {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
       BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_userfaultfd, 0, 1),
       BPF_STMT(BPF_RET | BPF_K, userfaultfd_action),
       BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_madvise, 0, 3),
       BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, args[2])),
       BPF_JUMP(BPF_JMP | BPF_JGT | BPF_K, features.max_advice, 0, 1),
       BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EINVAL),
       BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)});
  const sock_fprog filter{instructions.size(), instructions.data()};
  if (::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) != 0 ||
      ::prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter) != 0) {
    throw std::system_error(errno, std::generic_category(), "installing the seccomp filter");
  }
}

}  // namespace tidemark::test
