// Sizes, timing and hashed random numbers, shared by the programs.
#pragma once
#include <chrono>
#include <cmath>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <string>
#include <tarn/tarn.hpp>
#include <vector>

using tarn::Domain, tarn::Index;

// A program has ten times the data when it is compiled with -DLARGE.
constexpr Index sized([[maybe_unused]] Index small, [[maybe_unused]] Index large) {
#ifdef LARGE
  return large;
#else
  return small;
#endif
}

double seconds(const auto& work) {
  const auto start = std::chrono::steady_clock::now();
  work();
  return std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count();
}

double timed(const char* what, const auto& work) {
  const double taken = seconds(work);
  std::printf("  %-46s %8.3f s\n", what, taken);
  return taken;
}

inline std::uint64_t scramble(std::uint64_t k) {
  k = (k + 1) * 0x9e3779b97f4a7c15;
  return ((k ^ (k >> 27)) * 0xd6e8feb86659fd93) >> 20;
}

inline double uniform(std::uint64_t k) {  // In [0, 1).
  k = (k + 0x9e3779b97f4a7c15) * 0xbf58476d1ce4e5b9;
  k = (k ^ k >> 30) * 0x94d049bb133111eb;
  k = (k ^ k >> 27) * 0xbf58476d1ce4e5b9;
  return ((k ^ k >> 31) >> 11) * 0x1p-53;
}

template <class T, int R>
auto fresh(const std::string& name, tarn::Domain<R> d, const tarn::Attributes& a = {}) {
  tarn::remove(name);
  return tarn::create<T>(name, d, a);
}

template <class V>
long mismatches(const V& a, const V& b, double tolerance = 0) {
  long n = a.size() != b.size();
  for (size_t i = 0; i < a.size() && i < b.size(); ++i)
    n += !(a[i] != a[i] && b[i] != b[i]) && !(std::abs(double(a[i]) - double(b[i])) <= tolerance);
  return n;
}

inline int verdict(const char* job, double tarn_s, double serial_s, long wrong) {
  if (wrong)
    std::printf("%s: WRONG ANSWER\n", job);
  else
    std::printf("%s %.3f %.4f\n", job, tarn_s, serial_s);
  return wrong != 0;
}
