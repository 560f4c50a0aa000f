// libgfortran has an entry point for each kind and form of an intrinsic procedure, such as
// _gfortran_ftell_i8_sub. These find and watch them all.
#pragma once

#include <array>
#include <cstdint>
#include <initializer_list>
#include <set>
#include <string>
#include <string_view>

namespace tarn::ambient {

// Those that the program's own modules use.
std::set<std::string> fortran_imports(std::initializer_list<std::string_view> procedures);

// In a worker, before any body runs: has `check` see each call first. The procedure's arguments and
// result must be passed as whole numbers are.
using Arguments = std::array<std::intptr_t, 6>;
void call_after(const std::string& entry_point, void (*check)(const Arguments&));

}  // namespace tarn::ambient
