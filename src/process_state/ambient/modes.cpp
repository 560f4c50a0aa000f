#include "process_state/ambient/modes.hpp"

#include <algorithm>
#include <cfenv>
#include <map>
#include <mutex>

#include "process_state/ambient/instructions.hpp"
#include "process_state/globals/system_libraries.hpp"

namespace tarn::ambient {
namespace {

// Fortran's IEEE modules have libgfortran do it.
bool has(const globals::Object& object, Use use) {
  const auto does_it = [=](std::string_view name) {
    if (use == Use::kReadsClock) return false;
    if (use == Use::kReadsFlags) return name.starts_with("__ieee_exceptions_MOD_ieee_get_");
    return name.starts_with("_gfortran_ieee_procedure_entry") ||
           name.starts_with("__ieee_arithmetic_MOD_ieee_set_") ||
           name.starts_with("__ieee_exceptions_MOD_ieee_set_");
  };
  return std::ranges::any_of(object.imports(), does_it) || !find_instructions(object, use).empty();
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

bool program_reads_clock_inline() { return own_code_has(Use::kReadsClock); }

}  // namespace tarn::ambient
