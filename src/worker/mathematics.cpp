#include "worker/mathematics.hpp"

#include <dlfcn.h>
#include <gnu/libc-version.h>
#include <xxhash.h>

#include <cerrno>
#include <cfenv>
#include <set>
#include <string>

#include "process_state/globals/objects.hpp"

namespace tarn::worker {
namespace {

// Those whose rounding the standards leave open. Each has forms for float and long double too.
constexpr std::array kOfOne{"acos",   "acosh", "asin",   "asinh", "atan",  "atanh", "cbrt",  "cos",
                            "cosh",   "erf",   "erfc",   "exp",   "exp10", "exp2",  "expm1", "j0",
                            "j1",     "log",   "log10",  "log1p", "log2",  "sin",   "sinh",  "tan",
                            "tgamma", "tanh",  "lgamma", "y0",    "y1"};
constexpr std::array kOfTwo{"atan2", "hypot", "pow"};
constexpr std::array kOfOtherForms{"sincos", "jn", "yn", "gamma", "cabs", "carg", "csqrt"};

// glibc picks all its variants by the same features of the processor. These show the choice, since
// their variants differ in nearly one result in a thousand, and most others' far more rarely.
constexpr std::array kWitnesses{"exp", "log", "sin", "atan", "pow"};
constexpr int kProbesOfWitness = 20'000;
constexpr int kProbes = 2'000;

bool has(std::span<const char* const> names, std::string_view name) {
  return std::ranges::count(names, name) > 0;
}

bool is_listed(std::string_view name) {
  return has(kOfOne, name) || has(kOfTwo, name) || has(kOfOtherForms, name);
}

// Also knows the complex, vector and reentrant forms: cexp, _ZGVdN4v_exp and lgamma_r.
bool is_inexact(std::string_view name) {
  if (name.starts_with("_ZGV")) name.remove_prefix(name.rfind('_') + 1);
  if (name.ends_with("_r")) name.remove_suffix(2);
  const auto is_real_or_complex = [](std::string_view stem) {
    return is_listed(stem) || (stem.starts_with('c') && is_listed(stem.substr(1)));
  };
  return is_real_or_complex(name) || ((name.ends_with('f') || name.ends_with('l')) &&
                                      is_real_or_complex(name.substr(0, name.size() - 1)));
}

template <class Real>
std::uint64_t probe(const std::string& name, bool of_two, int count, std::uint64_t hash) {
  constexpr std::size_t kBytes = std::numeric_limits<Real>::digits == 64 ? 10 : sizeof(Real);
  void* function = dlsym(RTLD_DEFAULT, name.c_str());
  for (int k = 1; function != nullptr && k <= count; ++k) {
    const auto x = static_cast<Real>(k * 14.62 / count);
    const Real result = of_two ? reinterpret_cast<Real (*)(Real, Real)>(function)(x, Real(1.3))
                               : reinterpret_cast<Real (*)(Real)>(function)(x);
    hash = XXH3_64bits_withSeed(&result, kBytes, hash);
  }
  return hash;
}

// Functions of other forms are built on these, and are left to the witnesses and the version.
std::uint64_t probe(const std::string& name, int count, std::uint64_t hash) {
  const auto can_call = [](std::string_view stem) {
    return has(kOfOne, stem) || has(kOfTwo, stem);
  };
  if (can_call(name)) return probe<double>(name, has(kOfTwo, name), count, hash);
  const std::string stem = name.substr(0, name.size() - 1);
  if (!can_call(stem)) return hash;
  return name.ends_with('f') ? probe<float>(name, has(kOfTwo, stem), count, hash)
                             : probe<long double>(name, has(kOfTwo, stem), count, hash);
}

// libgfortran has a version for each kind of processor, and only some of them fuse.
constexpr std::string_view kMatrixProduct = "_gfortran_matmul_";
std::uint64_t matrix_product_version() {
#ifdef __x86_64__
  return (__builtin_cpu_supports("fma") ? 1 : 0) + (__builtin_cpu_supports("avx2") ? 2 : 0) +
         (__builtin_cpu_supports("avx512f") ? 4 : 0);
#else
  return 0;
#endif
}

// Of its code and tables. Its headers and notes differ even between builds that compute alike.
std::uint64_t hash_contents(const globals::Object& library, std::uint64_t hash) {
  globals::Address after_notes = 0;
  for (const Elf64_Phdr& segment : library.segments()) {
    if (segment.p_type == PT_NOTE)
      after_notes = std::max(after_notes, segment.p_vaddr + segment.p_filesz);
  }
  for (const Elf64_Phdr& segment : library.segments()) {
    const globals::Address begin = std::max(segment.p_vaddr, after_notes);
    const globals::Address end = segment.p_vaddr + segment.p_filesz;
    if (segment.p_type == PT_LOAD && (segment.p_flags & PF_W) == 0 && begin < end)
      // NOLINTNEXTLINE(performance-no-int-to-ptr)
      hash = XXH3_64bits_withSeed(reinterpret_cast<const void*>(library.base() + begin),
                                  end - begin, hash);
  }
  return hash;
}

// gfortran calls these for a loop over an array. Their versions for different processors need not
// round alike, and a function's place in the library tells which has been chosen.
std::uint64_t hash_vector_forms(const globals::Object& library, const std::set<std::string>& used,
                                std::uint64_t hash) {
  for (const std::string& name : used) {
    const globals::Address function = globals::address_of(dlsym(RTLD_DEFAULT, name.c_str()));
    if (!library.range().holds(function)) continue;
    const globals::Address place = function - library.base();
    hash = XXH3_64bits_withSeed(&place, sizeof place, hash);
  }
  return hash_contents(library, hash);
}

std::uint64_t take_fingerprint() {
  std::set<std::string> used;
  for (const globals::Object& object : globals::program_objects()) {
    for (const std::string_view name : object.imports()) {
      if (is_inexact(name) || name.starts_with(kMatrixProduct)) used.emplace(name);
    }
  }
  if (used.empty()) return 0;

  // The probes must neither heed the program's rounding mode and traps, nor leave it flags.
  const int error = errno;
  std::fenv_t environment{};
  std::fegetenv(&environment);
  std::fesetenv(FE_DFL_ENV);
  const std::string_view version = gnu_get_libc_version();
  std::uint64_t hash = XXH3_64bits(version.data(), version.size());
  for (const globals::Object& object : globals::loaded_objects()) {
    if (object.file_name().starts_with("libm.so")) hash = hash_contents(object, hash);
  }
  for (const globals::Object& object : globals::program_objects()) {
    if (object.file_name().starts_with("libmvec.so")) hash = hash_vector_forms(object, used, hash);
  }
  for (const char* name : kWitnesses) hash = probe(name, kProbesOfWitness, hash);
  for (const std::string& name : used)
    hash = name.starts_with(kMatrixProduct) ? hash + 1 + matrix_product_version()
                                            : probe(name, kProbes, hash);
  std::fesetenv(&environment);
  errno = error;
  return hash << 1 | 1;
}

}  // namespace

std::uint64_t mathematics_fingerprint() {
  static const std::uint64_t kFingerprint = take_fingerprint();
  return kFingerprint;
}

}  // namespace tarn::worker
