#include "worker/mathematics.hpp"

#include <dlfcn.h>
#include <link.h>

#include <bit>
#include <cmath>
#include <string_view>

namespace tarn::worker {
namespace {

// The variants differ in under one result in a thousand.
constexpr int kProbes = 20'000;

bool executable_uses_libm() {
  const link_map* executable = nullptr;
  if (dlinfo(dlopen(nullptr, RTLD_LAZY), RTLD_DI_LINKMAP, &executable) != 0) return true;
  const char* names = nullptr;
  for (const auto* entry = executable->l_ld; entry->d_tag != DT_NULL; ++entry)
    if (entry->d_tag == DT_STRTAB) names = reinterpret_cast<const char*>(entry->d_un.d_ptr);
  for (const auto* entry = executable->l_ld; names != nullptr && entry->d_tag != DT_NULL; ++entry)
    if (entry->d_tag == DT_NEEDED &&
        std::string_view(names + entry->d_un.d_val).starts_with("libm.so"))
      return true;
  return false;
}

std::uint64_t probe() {
  std::uint64_t hash = 0;
  for (int k = 1; k <= kProbes; ++k) {
    const double x = k * 0.000731;
    for (const double result :
         {std::exp(x), std::log(x), std::sin(x), std::atan(x), std::pow(x, 1.3)})
      hash = (hash + std::bit_cast<std::uint64_t>(result)) * 0x9e3779b97f4a7c15;
  }
  return hash << 1 | 1;
}

}  // namespace

std::uint64_t mathematics_fingerprint() {
  static const std::uint64_t kFingerprint = executable_uses_libm() ? probe() : 0;
  return kFingerprint;
}

}  // namespace tarn::worker
