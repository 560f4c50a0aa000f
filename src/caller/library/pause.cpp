#include "caller/library/pause.hpp"

#include <random>

#include "caller/library/runtime.hpp"

namespace tarn::library {
namespace {

constexpr std::string_view kWhat = "waiting for a turn at an array";

std::uint64_t new_token() {
  std::random_device random;
  return std::uniform_int_distribution<std::uint64_t>(1)(random);
}

}  // namespace

Pause::Pause(const std::vector<catalog::ArrayInfo>& arrays)
    : program_(program(kWhat)), token_(new_token()) {
  catalog::Pause pause{token_};
  for (const catalog::ArrayInfo& array : arrays) pause.arrays.insert(array.id);
  check(kWhat,
        program_.connection->ask([&](store::Client& store, auto done) { store.pause(pause, done); })
            .status());
}

// It lapses anyway, so nothing waits for the answer.
Pause::~Pause() {
  static_cast<void>(program_.connection->ask([&](store::Client& store, const Done<>& done) {
    store.pause({token_}, [](const Result<Nothing>&) {});
    done(Nothing{});
  }));
}

bool Pause::has_lapsed() const {
  return std::chrono::steady_clock::now() - began_ > catalog::Pause::kLongest;
}

}  // namespace tarn::library
