// Invalid operations with each form of operand, next to poison that they do not use.
#include <cfenv>
#include <cstring>

#include "scenarios.h"

namespace tidemark::test {
namespace {

#ifdef __x86_64__
alignas(64) double numbers[24];
thread_local double thread_number;

// Each form uses numbers[index] in an invalid operation if that is a signaling NaN. It may also
// load numbers[unused_index].
struct Form {
  size_t index;
  size_t unused_index;
  bool (*is_supported)();
  void (*execute)();
};

bool has_sse() { return __builtin_cpu_supports("sse4.1"); }
bool has_fma() { return __builtin_cpu_supports("fma"); }
bool has_avx512() { return __builtin_cpu_supports("avx512f"); }

// The ABI lets a call change the registers from zmm16 on and the masks.
#define DEFINE_FORM(code)                                                                      \
  [] {                                                                                         \
    asm volatile("lea %[numbers], %%r9\n mov $2, %%r10\n xorps %%xmm0, %%xmm0\n" code          \
                 :                                                                             \
                 : [numbers] "m"(numbers)                                                      \
                 : "rax", "r9", "r10", "xmm0", "xmm1", "xmm9", "st", "st(1)", "cc", "memory"); \
  }

const std::map<std::string, Form> kForms{
    {"register", {0, 1, has_sse, DEFINE_FORM("movupd (%%r9), %%xmm9\n comisd %%xmm0, %%xmm9")}},
    {"scaled", {3, 4, has_sse, DEFINE_FORM("addsd 8(%%r9,%%r10,8), %%xmm0")}},
    {"relative", {1, 2, has_sse, DEFINE_FORM("cmpltpd %[numbers], %%xmm0")}},
    {"rounding", {20, 19, has_sse, DEFINE_FORM("roundsd $0, 160(%%r9), %%xmm0")}},
    {"conversion", {0, 1, has_sse, DEFINE_FORM("cvttsd2si (%%r9), %%rax")}},
    {"thread_local",
     {0, 1, has_sse,
      [] {
        std::memcpy(&thread_number, numbers, sizeof thread_number);
        asm volatile("ucomisd %0, %1" ::"m"(thread_number), "x"(0.0) : "cc");
      }}},
    {"x87", {1, 0, has_sse, DEFINE_FORM("fldl 8(%%r9)\n fstp %%st(0)")}},
    {"upper_half",
     {3, 7, has_fma,
      DEFINE_FORM("vmovupd (%%r9), %%ymm9\n vmovupd 32(%%r9), %%ymm1\n"
                  "vmulpd %%ymm0, %%ymm9, %%ymm1")}},
    {"fused",
     {2, 4, has_fma, DEFINE_FORM("vmovupd (%%r9), %%ymm9\n vfmadd231pd %%ymm0, %%ymm0, %%ymm9")}},
    {"high_register",
     {7, 8, has_avx512, DEFINE_FORM("vmovupd (%%r9), %%zmm25\n vsqrtpd %%zmm25, %%zmm1")}},
    {"widest",
     {6, 8, has_avx512, DEFINE_FORM("vmovupd (%%r9), %%zmm9\n vaddpd %%zmm0, %%zmm9, %%zmm1")}},
    {"masked",
     {13, 12, has_avx512,
      DEFINE_FORM("mov $32, %%eax\n kmovw %%eax, %%k3\n"
                  "vaddpd 64(%%r9), %%zmm0, %%zmm1%{%%k3%}")}},
    {"broadcast", {2, 3, has_avx512, DEFINE_FORM("vaddpd 16(%%r9)%{1to8%}, %%zmm0, %%zmm1")}},
};

// Returns the bits of the undeclared cell [0, 1] in rank 0.
uint64_t copy_poison() {
  const bool is_owner = tdm_get_rank() == 0;
  const tdm_tile_dimension dimensions[]{{2, 0, is_owner ? size_t{2} : 0}, {2, 0, 1}};
  const tdm_tiling* tiling = nullptr;
  tdm_declare_tiling("grid", 2, dimensions, 0, &tiling);
  volatile auto* const cells =
      reinterpret_cast<volatile uint64_t*>(map_tiled_array<double>("depth", tiling));
  if (!is_owner) return 0;
  for (int count = 0; count < kCheckedAccessCount; ++count) cells[0] = 0;
  return cells[1];
}

void execute_form(const Form& form, uint64_t operand, uint64_t unused_number) {
  std::memset(numbers, 0, sizeof numbers);
  std::memcpy(&numbers[form.index], &operand, sizeof operand);
  std::memcpy(&numbers[form.unused_index], &unused_number, sizeof unused_number);
  std::feclearexcept(FE_INVALID);
  form.execute();
  expect_true(std::fetestexcept(FE_INVALID) != 0, "FE_INVALID");
}

// HDF5 1.14.3 does this when it starts.
void compare_invalid_long_double() {
  const uint16_t unnormal_number[5]{0, 0, 0, 0, 0x4001};
  bool is_unordered = false;
  asm volatile("fld1\n fldt %1\n fucomip %%st(1), %%st\n fstp %%st(0)"
               : "=@ccp"(is_unordered)
               : "m"(unnormal_number)
               : "st", "st(1)");
  expect_true(is_unordered, "an unordered comparison");
}

// Rank 0 executes every form with a NaN of its own, and then that of arguments[0] with poison.
void execute_invalid_operations(const Arguments& arguments) {
  constexpr uint64_t kSignalingNan = 0x7ff0000000000001;
  const uint64_t poison = copy_poison();
  if (tdm_get_rank() != 0) return;
  for (const auto& [name, form] : kForms) {
    if (form.is_supported()) execute_form(form, kSignalingNan, poison);
  }
  compare_invalid_long_double();
  if (arguments.empty()) return;
  const Form& form = kForms.at(arguments[0]);
  execute_form(form.is_supported() ? form : kForms.at("register"), poison, 0);
}
#endif

}  // namespace

Scenarios list_operand_scenarios() {
#ifdef __x86_64__
  return {{"invalid_operations", execute_invalid_operations}};
#else
  return {};
#endif
}

}  // namespace tidemark::test
