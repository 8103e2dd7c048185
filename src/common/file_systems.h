// The kinds of file systems. An unknown one is neither shared nor host-local. Async-signal-safe.
#pragma once

#include <cstdint>
#include <string_view>

namespace tidemark {

// Values of statfs::f_type.
constexpr uint32_t kFuseMagic = 0x65735546;
constexpr uint32_t kCifsMagic = 0xff534d42;
constexpr uint32_t kSmb2Magic = 0xfe534d42;

// `type` is statfs::f_type.
bool is_host_local_file_system(long type);
bool is_shared_file_system(long type);
// Returns O_DIRECT for NFS, where that needs no alignment, and otherwise 0. An NFS client extends a
// write to the whole page if it has that page in its cache. A cached read of a job's file would
// thus make a rank overwrite the adjacent bytes that another host has written.
int get_cache_bypass_flag(long type);
// `name` is the type in /proc/self/mountinfo.
bool is_shared_file_system(std::string_view name);

}  // namespace tidemark
