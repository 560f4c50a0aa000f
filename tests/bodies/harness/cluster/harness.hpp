// What a drawn case uses when it runs on Tarn.
#pragma once

#include <tarn/tarn.hpp>

#include "../common.hpp"

template <class Fill, int Rank>
auto filled(const std::string& name, const tarn::Domain<Rank>& domain, const Fill& fill) {
  std::vector<decltype(fill(0))> values(domain.size());
  for (Index position = 0; position < domain.size(); ++position) values[position] = fill(position);
  const auto array = tarn::create<decltype(fill(0))>(name, domain);
  array.put(values);
  return array;
}

// An array that no body writes, so that later runs of the case can use it again.
template <class Fill, int Rank>
auto input(const std::string& name, const tarn::Domain<Rank>& domain, const Fill& fill) {
  if (tarn::list(name).empty()) return filled(name, domain, fill);
  return tarn::open<decltype(fill(0)), Rank>(name);
}

template <class Fill, int Rank>
auto output(const std::string& name, const tarn::Domain<Rank>& domain, const Fill& fill) {
  tarn::remove(name);
  return filled(name, domain, fill);
}

template <class T, int Rank>
auto zeros(const std::string& name, const tarn::Domain<Rank>& domain) {
  tarn::remove(name);
  return tarn::create<T>(name, domain);
}

inline f64 least(f64 a, f64 b) { return std::fmin(a, b); }
inline f64 greatest(f64 a, f64 b) { return std::fmax(a, b); }
inline f64 square(f64 a) { return std::pow(a, 2); }

[[gnu::noinline]] inline void crash() {
  volatile int* volatile nowhere = nullptr;
  *nowhere = 0;
}

// Defined in main.cpp. Each argument names a case.
int run_cases(int count, char** arguments, const std::map<std::string, void (*)()>& cases);
