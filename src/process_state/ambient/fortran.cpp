#include "process_state/ambient/fortran.hpp"

#include <dlfcn.h>

#include <algorithm>
#include <array>
#include <mutex>

#include "process_state/ambient/fortran_units.hpp"
#include "process_state/globals/linking.hpp"

namespace tarn::ambient {
namespace {

constexpr std::array kSetters{"_gfortran_set_convert", "_gfortran_set_record_marker",
                              "_gfortran_set_max_subrecord_length"};
// It takes a list. One of those options installs handlers for crashes, over a worker's own.
constexpr const char* kListSetter = "_gfortran_set_options";
constexpr std::size_t kBacktraceOption = 3;

std::mutex mutex;

FortranOptions& latest() {
  static auto& options = *new FortranOptions;  // Loops may outlive statics.
  return options;
}

void pass_on(const std::string& setter, std::vector<int> values) {
  void* function = dlsym(RTLD_DEFAULT, setter.c_str());
  if (setter != kListSetter) return reinterpret_cast<void (*)(int)>(function)(values.at(0));
  reinterpret_cast<void (*)(int, int*)>(function)(static_cast<int>(values.size()), values.data());
}

template <std::size_t kWhich>
void set(int value) {
  pass_on(kSetters[kWhich], {value});
  const std::lock_guard lock(mutex);
  latest()[kSetters[kWhich]] = {value};
}

void set_list(int count, const int* first) {
  std::vector<int> values(first, first + count);
  pass_on(kListSetter, values);
  if (values.size() > kBacktraceOption) values[kBacktraceOption] = 0;
  const std::lock_guard lock(mutex);
  latest()[kListSetter] = std::move(values);
}

}  // namespace

void watch_fortran_options() {
  constexpr std::array<void (*)(int), kSetters.size()> kWatched{set<0>, set<1>, set<2>};
  if (dlsym(RTLD_DEFAULT, kSetters.front()) == nullptr) return;
  watch_fortran_units();
  for (std::size_t k = 0; k < kSetters.size(); ++k) globals::redirect(kSetters[k], kWatched[k]);
  globals::redirect(kListSetter, set_list);
}

FortranOptions fortran_options() {
  const std::lock_guard lock(mutex);
  return latest();
}

void adopt(const FortranOptions& options) {
  for (const auto& [setter, values] : options) pass_on(setter, values);
}

}  // namespace tarn::ambient
