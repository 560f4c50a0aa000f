#include "process_state/ambient/modes.hpp"

#include <unwind.h>

#include <algorithm>
#include <cfenv>
#include <cstring>
#include <map>
#include <mutex>

#include "process_state/ambient/x86_code.hpp"
#include "process_state/globals/system_libraries.hpp"

namespace tarn::ambient {
namespace {

using Code = std::span<const std::uint8_t>;

enum class Use : std::uint8_t { kSetsModes, kReadsFlags, kReadsClock };

#ifdef __x86_64__
// Offsets can hold any bytes, and change from one build to the next, so the function is read from
// its start. Empty where that can't be done, as in code without tables for unwinding.
std::optional<bool> is_opcode_after_0f(Code code, std::size_t at) {
  // It takes an address to return to, and so looks up the byte before.
  const void* function = _Unwind_FindEnclosingFunction(const_cast<std::uint8_t*>(&code[at + 1]));
  if (function == nullptr) return std::nullopt;
  for (std::size_t next = static_cast<const std::uint8_t*>(function) - code.data(); next < at;) {
    const auto instruction = x86::first_instruction(code.subspan(next));
    if (!instruction) return std::nullopt;
    if (next + instruction->opcode_at == at) return instruction->map == 1;
    next += instruction->size;
  }
  return false;
}

// After 0F, RDTSC is 31 and RDTSCP is 01 F9. RDRAND, RDSEED and RDPID are C7 /6 and /7 on a
// register.
[[gnu::no_sanitize("address", "thread")]] bool reads_clock(Code code) {
  for (std::size_t at = 1; at + 1 < code.size(); ++at) {
    if (code[at - 1] != 0x0f) continue;
    const bool fits = code[at] == 0x31 || (code[at] == 0x01 && code[at + 1] == 0xf9) ||
                      (code[at] == 0xc7 && code[at + 1] >= 0xf0);
    if (fits && is_opcode_after_0f(code, at).value_or(false)) return true;
  }
  return false;
}

// LDMXCSR is AE /2 with a memory operand, after 0F or a VEX prefix, and STMXCSR is AE /3.
[[gnu::no_sanitize("address", "thread")]] bool has(Code code, Use use) {
  if (use == Use::kReadsClock) return reads_clock(code);
  const int form = use == Use::kSetsModes ? 0x10 : 0x18;
  for (std::size_t at = 1; at + 1 < code.size(); ++at) {
    if (code[at] != 0xae) continue;
    const bool is_prefixed = code[at - 1] == 0x0f || (code[at - 1] & 0x7f) == 0x78;
    if (is_prefixed && (code[at + 1] & 0x38) == form && code[at + 1] < 0xc0 &&
        is_opcode_after_0f(code, at).value_or(true))
      return true;
  }
  return false;
}
#else
// MSR FPCR or MRS FPSR, with any register.
bool has(Code code, Use use) {
  const std::uint32_t form = use == Use::kSetsModes ? 0xd51b4400 : 0xd53b4420;
  const std::span words(reinterpret_cast<const std::uint32_t*>(code.data()), code.size() / 4);
  return std::ranges::any_of(words, [=](std::uint32_t word) { return (word & ~31U) == form; });
}
#endif

// Fortran's IEEE modules have libgfortran do it.
bool has(const globals::Object& object, Use use) {
  const auto does_it = [=](std::string_view name) {
    if (use == Use::kReadsClock) return false;
    if (use == Use::kReadsFlags) return name.starts_with("__ieee_exceptions_MOD_ieee_get_");
    return name.starts_with("_gfortran_ieee_procedure_entry") ||
           name.starts_with("__ieee_arithmetic_MOD_ieee_set_") ||
           name.starts_with("__ieee_exceptions_MOD_ieee_set_");
  };
  return std::ranges::any_of(object.imports(), does_it) ||
         std::ranges::any_of(object.segments(), [&](const Elf64_Phdr& segment) {
           const auto* first =
               reinterpret_cast<const std::uint8_t*>(object.base() + segment.p_vaddr);
           return segment.p_type == PT_LOAD && (segment.p_flags & PF_X) != 0 &&
                  has(Code(first, segment.p_filesz), use);
         });
}

bool own_code_has(Use use) {
  return std::ranges::any_of(globals::own_objects(),
                             [=](const auto& object) { return has(object, use); });
}

}  // namespace

int enabled_traps() {
#ifdef __x86_64__
  // fegetexcept() looks only at the x87.
  return static_cast<int>(~(__builtin_ia32_stmxcsr() >> 7) & FE_ALL_EXCEPT) | fegetexcept();
#else
  return fegetexcept();
#endif
}

bool program_sets_modes_inline() {
  static const bool kOwnSets = own_code_has(Use::kSetsModes);
  return kOwnSets || std::ranges::any_of(globals::system_libraries(), [](const auto& library) {
           if (!library.travels) return false;
           static std::mutex mutex;
           static auto& known = *new std::map<const void*, bool>;
           const std::lock_guard lock(mutex);
           const auto [entry, is_new] = known.try_emplace(&library);
           if (is_new) entry->second = has(library.object, Use::kSetsModes);
           return entry->second;
         });
}

bool program_reads_flags_inline() {
  static const bool kReads = own_code_has(Use::kReadsFlags);
  return kReads;
}

#ifdef __x86_64__
bool program_reads_clock_inline() { return own_code_has(Use::kReadsClock); }
#else
bool program_reads_clock_inline() { return true; }
#endif

}  // namespace tarn::ambient
