// What a drawn case uses in both of its programs: the one on Tarn, and the plain serial one.
#pragma once

#ifdef _OPENMP
#include <omp.h>
#endif
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cerrno>
#include <cfenv>
#include <cmath>
#include <complex>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <ctime>
#include <functional>
#include <iostream>
#include <map>
#include <memory>
#include <mutex>
#include <numeric>
#include <stdexcept>
#include <string>
#include <thread>
#include <tuple>
#include <type_traits>
#include <unordered_map>
#include <variant>
#include <vector>

using Index = std::int64_t;
using i8 = std::int8_t;
using u8 = std::uint8_t;
using i16 = std::int16_t;
using u16 = std::uint16_t;
using i32 = std::int32_t;
using u32 = std::uint32_t;
using i64 = std::int64_t;
using u64 = std::uint64_t;
using f32 = float;
using f64 = double;

inline u64 mix(u64 a, u64 b) {
  u64 x = (a + 0x9e3779b97f4a7c15) * 0xbf58476d1ce4e5b9 ^ b;
  x = (x ^ x >> 31) * 0x94d049bb133111eb;
  return x ^ x >> 29;
}

// A number's bits. C++ leaves open which NaN an operation gives, so all count as one.
template <class T>
u64 bits(T value) {
  if constexpr (std::is_integral_v<T>) {
    return static_cast<u64>(value);
  } else {
    using Word = std::conditional_t<sizeof(T) == 4, u32, u64>;
    return std::isnan(value) ? 1 : std::bit_cast<Word>(value);
  }
}

// A conversion to int that is defined for every value.
inline i32 whole(f64 value) { return value > -1e9 && value < 1e9 ? static_cast<i32>(value) : 0; }

// `condition ? a() : b()`, with the operands just as they are unless that doesn't compile.
template <class T>
T choose(bool condition, const auto& a, const auto& b) {
  if constexpr (requires { condition ? a() : b(); }) {
    return static_cast<T>(condition ? a() : b());
  } else {
    return condition ? +a() : +b();
  }
}

// The compiler takes the default rounding mode for granted, so other modes apply only in these.
[[gnu::noinline]] inline f64 quotient(f64 a, f64 b) {
  const volatile f64 result = a / b;
  return result;
}
[[gnu::noinline]] inline f64 logarithm(f64 a) {
  const volatile f64 result = std::log(a);
  return result;
}

inline int local_hour(std::time_t time) {
  std::tm local{};
  localtime_r(&time, &local);
  return local.tm_hour;
}

// Up to 2^20 times 2^exponent, of either sign.
inline f64 scaled(u64 word, int exponent) {
  return std::ldexp(static_cast<i32>(word) >> 11, exponent);
}

// A template that asks about its number's type.
template <class T>
f64 described(T&& number) {
  using Number = std::remove_cvref_t<T>;
  return static_cast<f64>(std::forward<T>(number)) / std::numeric_limits<Number>::digits +
         std::is_floating_point_v<Number> + 2 * std::is_signed_v<Number>;
}

inline int walked_variable(std::string_view start) {
  for (char** entry = environ; *entry != nullptr; ++entry)
    if (std::string_view(*entry).starts_with(start)) return std::atoi(*entry + start.size());
  return -1;
}

inline char first_digit(f64 number) {
  int point = 0, sign = 0;
  return *fcvt(number, 3, &point, &sign);
}

[[noreturn, gnu::noinline]] inline void fail(Index position) {
  throw std::runtime_error("failed at position " + std::to_string(position) + ".");
}

// Calls a function as its scope ends.
template <class Function>
struct AtExit {
  Function function;
  ~AtExit() noexcept(false) { function(); }
};
template <class Function>
AtExit(Function) -> AtExit<Function>;

// Composing these is associative, but not commutative.
struct Affine {
  u64 factor;
  u64 offset;
};
inline constexpr auto kCompose = [](Affine a, Affine b) {
  return Affine{a.factor * b.factor, a.offset * b.factor + b.offset};
};

// These give an array's first values, by row-major position.
template <class T>
struct Noise {
  u64 salt;
  bool special;  // Whether some are NaN, infinite, zero or subnormal.

  T operator()(Index position) const {
    const u64 word = mix(position, salt);
    if constexpr (std::is_integral_v<T>) {
      return static_cast<T>(word);
    } else {
      using Limits = std::numeric_limits<T>;
      const std::array<T, 4> odd{Limits::quiet_NaN(), Limits::infinity(), 0, Limits::denorm_min()};
      const T sign = (word & 1) == 0 ? 1 : -1;
      if (special && word % 97 < odd.size()) return sign * odd.at(word % 97);
      return sign * static_cast<T>(word >> 11) / static_cast<T>(u64{1} << (48 + word % 7));
    }
  }
};

template <class T>
struct Positions {
  u64 salt;
  u64 limit;
  bool skewed;  // Whether most are among the first few.

  T operator()(Index position) const {
    const u64 word = mix(position, salt);
    return static_cast<T>(word % (skewed && word >> 61 != 0 ? limit / 50 + 1 : limit));
  }
};

// Results go to standard output, each as a line "TYPE BYTES LABEL" and then its bytes.
inline void emit(const std::string& type, const std::string& label, const void* bytes,
                 std::size_t size) {
  std::printf("%s %zu %s\n", type.c_str(), size, label.c_str());
  std::fwrite(bytes, 1, size, stdout);
  std::fflush(stdout);
}

inline void record_text(const std::string& label, const std::string& text) {
  emit("text", label, text.data(), text.size());
}

template <class T>
void record(const std::string& label, const std::vector<T>& values) {
  const char* kind = std::is_floating_point_v<T> ? "f" : std::is_signed_v<T> ? "i" : "u";
  emit(kind + std::to_string(sizeof(T)), label, values.data(), values.size() * sizeof(T));
}

template <class T>
void record(const std::string& label, const T& value) {
  if constexpr (std::is_integral_v<T>) {
    record(label, std::vector{static_cast<i64>(value)});
  } else if constexpr (std::is_floating_point_v<T>) {
    record(label, std::vector{value});
  } else if constexpr (std::is_same_v<T, Affine>) {
    record(label, std::vector{value.factor, value.offset});
  } else if constexpr (requires { value.index; }) {
    record(label, value.value);
    record(label + ".index", std::vector(value.index.begin(), value.index.end()));
  } else {
    std::apply([&](const auto&... part) { (record(label, part), ...); }, value);
  }
}

// The exception flags are used without a call, where there is a way.
inline void clear_errors() {
  errno = 0;
#ifdef __x86_64__
  __builtin_ia32_ldmxcsr(__builtin_ia32_stmxcsr() & ~FE_DIVBYZERO);
#endif
}
inline void record_errors() {
  record("errno", int{errno});
#ifdef __x86_64__
  record("flag", __builtin_ia32_stmxcsr() & FE_DIVBYZERO);
#endif
}

inline void (*around_attempt)(const std::function<void()>&) = [](const auto& call) { call(); };

// Records how a loop or step ended: as nothing, or as its error.
template <class Function>
void attempt(Function function) {
  std::string error;
  try {
    around_attempt(function);
  } catch (const std::exception& thrown) {
    error = thrown.what();
  }
  record_text("error", error);
}

template <class Function>
void attempt_twice(Function function) {
  attempt(function);
  attempt(function);
}

// Runs the case that has this name.
inline void run_case(const std::string& name, const std::map<std::string, void (*)()>& cases) {
  record_text("case", name);
  cases.at(name)();
}
