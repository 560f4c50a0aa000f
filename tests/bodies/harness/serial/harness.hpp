// What a drawn case uses when it runs as plain serial C++. Nothing here comes from Tarn.
#pragma once

#include <span>

#include "reductions.hpp"

namespace tarn = serial;

template <class Fill, int Rank>
auto input(const std::string& /*name*/, const serial::Domain<Rank>& domain, const Fill& fill) {
  using T = decltype(fill(0));
  std::vector<T> values(domain.size());
  for (Index position = 0; position < domain.size(); ++position) values[position] = fill(position);
  auto* const store = new serial::Store<T>(std::move(values));
  serial::AnyStore::all.emplace_back(store);
  return serial::Array<T, Rank>{domain, store};
}

auto output(const std::string& name, const auto& domain, const auto& fill) {
  return input(name, domain, fill);
}

template <class T>
auto zeros(const std::string& name, const auto& domain) {
  return input(name, domain, [](Index) { return T{}; });
}

// The compiler can't swap these calls' operands.
inline f64 (*volatile least)(f64, f64) = ::fmin;
inline f64 (*volatile greatest)(f64, f64) = ::fmax;
inline f64 square(f64 a) { return a * a; }

inline void crash() { throw std::runtime_error("crashed"); }

inline int run_cases(int count, char** arguments, const std::map<std::string, void (*)()>& cases) {
  for (const char* name : std::span(arguments, count).subspan(1)) {
    run_case(name, cases);
    serial::AnyStore::all.clear();
  }
  return 0;
}
