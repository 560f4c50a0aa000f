#include "worker/ambient/fortran.hpp"

#include <dlfcn.h>

#include <algorithm>
#include <array>
#include <mutex>

#include "worker/ambient/fortran_units.hpp"
#include "worker/globals/linking.hpp"

namespace tarn::ambient {
namespace {

constexpr std::array kSetters{"_gfortran_set_convert", "_gfortran_set_record_marker",
                              "_gfortran_set_max_subrecord_length"};

std::mutex mutex;

FortranOptions& latest() {
  static auto& options = *new FortranOptions;  // Loops may outlive statics.
  return options;
}

template <std::size_t kWhich>
void set(int value) {
  const std::lock_guard lock(mutex);
  latest()[kSetters[kWhich]] = value;
  adopt({{kSetters[kWhich], value}});
}

}  // namespace

void watch_fortran_options() {
  constexpr std::array<void (*)(int), kSetters.size()> kWatched{set<0>, set<1>, set<2>};
  if (dlsym(RTLD_DEFAULT, kSetters.front()) == nullptr) return;
  watch_fortran_units();
  for (std::size_t k = 0; k < kSetters.size(); ++k) globals::redirect(kSetters[k], kWatched[k]);
}

FortranOptions fortran_options() {
  const std::lock_guard lock(mutex);
  return latest();
}

void adopt(const FortranOptions& options) {
  for (const auto& [setter, value] : options)
    reinterpret_cast<void (*)(int)>(dlsym(RTLD_DEFAULT, setter.c_str()))(value);
}

}  // namespace tarn::ambient
