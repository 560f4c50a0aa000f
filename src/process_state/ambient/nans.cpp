#include "process_state/ambient/nans.hpp"

#include <printf.h>

#include <cmath>
#include <mutex>
#include <string_view>

extern "C" [[gnu::weak]] int quadmath_snprintf(char* out, std::size_t size, const char* format,
                                               ...);

__thread tarn::detail::SeenNans tarn::detail::seen_nans = SeenNans::kAsTheyAre;

namespace tarn::ambient {
namespace {

// With these a hook leaves the work to the C library.
constexpr int kParseAsUsual = -1;
constexpr int kPrintAsUsual = -2;

template <class Real>
void drop_sign_of_nan(const void* argument) {
  auto& number = *static_cast<Real*>(const_cast<void*>(argument));  // The library's own copy.
  if (std::isnan(number)) number = std::fabs(number);
}

int before_printing(std::FILE* /*stream*/, const printf_info* form, const void* const* arguments) {
  if (detail::seen_nans == detail::SeenNans::kAsOne)
    (form->is_long_double ? drop_sign_of_nan<long double> : drop_sign_of_nan<double>)(arguments[0]);
  return kPrintAsUsual;
}

}  // namespace

void hook_printing_of_nans() {
  if (quadmath_snprintf != nullptr) return;  // A letter has one hook, and that library needs these.
  static std::once_flag hooked;
  std::call_once(hooked, [] {
    for (const char letter : std::string_view("aAeEfFgG"))
      register_printf_specifier(letter, before_printing, [](auto...) { return kParseAsUsual; });
  });
}

}  // namespace tarn::ambient
