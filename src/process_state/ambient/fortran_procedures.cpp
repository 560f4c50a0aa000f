#include "process_state/ambient/fortran_procedures.hpp"

#include <absl/strings/ascii.h>
#include <dlfcn.h>

#include <algorithm>
#include <utility>

#include "base/check.hpp"
#include "process_state/globals/linking.hpp"

namespace tarn::ambient {
namespace {

using Word = Arguments::value_type;
using Procedure = Word (*)(Word, Word, Word, Word, Word, Word);

constexpr std::size_t kMostWatched = 64;  // More than libgfortran has of those.
std::array<std::pair<void (*)(const Arguments&), Procedure>, kMostWatched> watched;

template <std::size_t kNumber>
Word call(Word a, Word b, Word c, Word d, Word e, Word f) {
  watched[kNumber].first({a, b, c, d, e, f});
  return watched[kNumber].second(a, b, c, d, e, f);
}

std::string_view without_kind_and_form(std::string_view name) {
  if (name.ends_with("_sub")) name = name.substr(0, name.rfind('_'));
  return absl::ascii_isdigit(name.back()) ? name.substr(0, name.rfind('_')) : name;
}

}  // namespace

std::set<std::string> fortran_imports(std::initializer_list<std::string_view> procedures) {
  constexpr std::string_view kPrefix = "_gfortran_";
  std::set<std::string> names;
  for (const globals::Object& object : globals::own_objects()) {
    for (const std::string_view name : object.imports()) {
      if (name.starts_with(kPrefix) && name != kPrefix &&
          std::ranges::count(procedures, without_kind_and_form(name.substr(kPrefix.size()))) > 0)
        names.emplace(name);
    }
  }
  return names;
}

void call_after(const std::string& entry_point, void (*check)(const Arguments&)) {
  static constexpr auto kCalls = []<std::size_t... kNumbers>(std::index_sequence<kNumbers...>) {
    return std::array{call<kNumbers>...};
  }
  (std::make_index_sequence<kMostWatched>());
  static std::size_t count = 0;
  TARN_CHECK(count < kMostWatched);
  watched[count] = {check, reinterpret_cast<Procedure>(dlsym(RTLD_DEFAULT, entry_point.c_str()))};
  globals::redirect(entry_point, kCalls[count++]);
}

}  // namespace tarn::ambient
